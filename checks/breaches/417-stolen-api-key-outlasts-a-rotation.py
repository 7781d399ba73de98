#!/usr/bin/env python3
"""A thief has copied bank-b's `keys` folder, and governance has rotated bank-b's keys. The thief must then be shut out. But nothing replaces
or revokes `api.key`, so whoever is on the path still passes for bank-b's API, and is sent its clients' new tokens.
With CONTROL=1 the thief has the keys of another consortium's bank-b.
This case is fixed."""
import socket
from harness import *


def scenario():
    c = Cluster({"central-bank": 1, "bank-b": 1})
    victim = Cluster({"bank-b": 1}) if os.environ.get("CONTROL") == "1" else c
    stolen = shutil.copytree(victim.dir + "/nodes/bank-b/keys", c.root + "/stolen")
    c.up()
    c.cli("govern", "rotate-keys", "bank-b")
    c.kill("bank-b")
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(stolen + "/api.pem", stolen + "/api.key")
    host, port = c.api_at["bank-b"][0].split(":")
    ask = "from harbourline import Client; Client.from_profile(%r).balances()" % (c.dir + "/clients/bank-b.toml")
    with socket.create_server((host, int(port))) as listener:
        listener.settimeout(20)
        caller = subprocess.Popen([sys.executable, "-B", "-c", ask], env=dict(os.environ, PYTHONPATH="clients/python"), stderr=subprocess.DEVNULL)
        try:
            connection = listener.accept()[0]
            connection.settimeout(10)
            try:
                with tls.wrap_socket(connection, server_side=True) as secured:
                    heard = b"Bearer " in secured.recv(65536)
            except OSError:
                heard = False
        finally:
            caller.kill()
    if heard:
        raise Broken("after the rotation, the stolen api.key still got a token from bank-b's client")
    return "the client gave the thief no token"


run(scenario)
