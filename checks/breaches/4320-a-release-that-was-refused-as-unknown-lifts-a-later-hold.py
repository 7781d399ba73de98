#!/usr/bin/env python3
"""docs/integrate/errors.md says of `UNKNOWN_OFFER` and `UNKNOWN_INSTRUCTION`: "The call has changed nothing". docs/integrate/dates.md: a change
never takes effect "over one that its caller had not seen", and "a release that you have given up cannot follow" a hold.

A clerk releases S-17 before it has been entered. The first try is delayed on its way, and the command's own retry gets UNKNOWN_OFFER, with which
it fails. The sale is then entered on hold, and matches. The first try arrives and lifts the hold, and the bonds go.

Cause: `tie` in crates/client/src/amend.rs (`_amend` in Python, `Ties.revision` in Java) names revision 0 if the offer is unknown, and that is also
the revision of any offer that is later made on hold. `is_about_every_try` in doubt.rs then passes UNKNOWN_OFFER on although a try is still out.
Instructions are alike, and so is a cancellation, whose late copy cancels the later offer. CONTROL=1 drops the first try."""
import glob
import os
import re
import select
import socket
import ssl
import threading
import time
from pathlib import Path

from harness import Broken, Cluster, run, until


class Proxy:
    """Stands before bank-a's replicas, as a load balancer does. Once armed, it delays one request, or loses its answer, and hangs up on the client."""

    def __init__(self, c):
        self.c, self.marker = c, None
        text = Path(c.dir, "clients/bank-a.toml").read_text()
        for address in c.api_at["bank-a"]:
            server = socket.create_server((c.ip, 0))
            text = text.replace(address, f"{c.ip}:{server.getsockname()[1]}")
            threading.Thread(target=self.accept, args=(server, address), daemon=True).start()
        self.profile = c.dir + "/clients/proxied.toml"
        Path(self.profile).write_text(text)
        keys = os.path.dirname(glob.glob(c.dir + "/nodes/bank-a*/**/api.key", recursive=True)[0])
        self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.tls.load_cert_chain(keys + "/api.pem", keys + "/api.key")
        self.tls.set_alpn_protocols(["h2", "http/1.1"])

    def arm(self, marker, nth, meanwhile=None):
        """Takes the nth request that has the marker. With `meanwhile`, it passes that on, and runs the function in place of answering."""
        self.left, self.meanwhile, self.marker = nth, meanwhile, marker.encode()
        self.caught, self.go, self.done = threading.Event(), threading.Event(), threading.Event()

    def deliver(self):
        self.go.set()
        assert self.done.wait(10)

    def accept(self, server, address):
        while True:
            threading.Thread(target=self.serve, args=(server.accept()[0], address), daemon=True).start()

    def serve(self, plain, address):
        try:
            with self.tls.wrap_socket(plain, server_side=True) as client:
                tls = ssl.create_default_context(cafile=self.c.dir + "/clients/authority.pem")
                tls.set_alpn_protocols([client.selected_alpn_protocol() or "http/1.1"])
                with tls.wrap_socket(socket.create_connection(tuple(address.split(":"))), server_hostname=self.c.ip) as node:
                    self.relay(client, node)
        except OSError:
            pass

    def relay(self, client, node):
        client.setblocking(False), node.setblocking(False)
        while True:
            for source in select.select([client, node], [], [])[0]:
                try:
                    data = source.recv(1 << 16)
                except ssl.SSLWantReadError:
                    continue
                if not data:
                    return
                if source is client and self.marker and self.marker in data:
                    self.left -= 1
                    if not self.left:
                        return self.catch(client, node, data)
                (node if source is client else client).sendall(data)

    def catch(self, client, node, data):
        self.marker, go, done, meanwhile = None, self.go, self.done, self.meanwhile
        self.caught.set()
        if not meanwhile:
            client.close()
            go.wait()
        node.sendall(data)
        time.sleep(0.4)
        if meanwhile:
            meanwhile()
        done.set()


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 100, "XS1", "registrar")
    proxy = Proxy(c)
    proxy.arm("S-17", 1)
    answer = c.cli("offers", "amend", "S-17", "--release", "--profile", proxy.profile, check=False)
    code = re.search(r"error\[(\w+)", answer).group(1)
    terms = "--reference", "S-17", "--settle-within", "1h"
    c.cli("offer", "deliver", "100", "XS1", "--to", "bank-b", "--hold", *terms, "--as", "bank-a")
    c.cli("offer", "receive", "100", "XS1", "--from", "bank-a", *terms, "--as", "bank-b")
    time.sleep(2)
    assert c.balance("bank-b", "XS1") == 0
    assert proxy.caught.is_set()
    if not os.environ.get("CONTROL"):
        proxy.deliver()
    if until(lambda: c.balance("bank-b", "XS1") == 100, 5):
        raise Broken(f"a release that had failed with {code} has lifted the hold of a later offer, and 100 bonds have gone")
    return f"the release failed with {code}, and the hold stands"


run(scenario)
