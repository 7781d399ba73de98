#!/usr/bin/env python3
"""`balances --as-issuer` tells an issuer that it issues nothing, with the final code NOT_ISSUER, if its replica lags.

Promise (U1, R8): cutting off a node "may cost time, but never a right answer", and NOT_ISSUER is for a party that is not the issuer.

Trigger: the link of a's first replica to the sequencers stalls for some seconds. Governance lists an instrument of a's, and a issues
some at its twin. The command is then run.

Cause: `of_caller` (harbourline/src/calls.rs) concludes from a look-up of the party, which the lagging replica answers without catching up.

CONTROL=1 does not stall the link.
"""
import contextlib
import json
import os
import re
import socket
import threading

from harness import Broken, Cluster, leg, outcome, run

CONTROL = bool(os.environ.get("CONTROL"))


def spawn(work, *arguments):
    def quietly():
        with contextlib.suppress(OSError):
            work(*arguments)

    threading.Thread(target=quietly, daemon=True).start()


def relay(c, node):
    """Returns an event. While it is clear, the node's links to the sequencers stall."""
    flows, path = threading.Event(), f"{c.dir}/nodes/{node}/node.toml"

    def copy(source, sink):
        while data := source.recv(65536):
            flows.wait()
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)

    def accept(listener, port):
        while True:
            near = listener.accept()[0]
            try:
                far = socket.create_connection((c.ip, port))
            except OSError:
                near.close()
                continue
            spawn(copy, near, far)
            spawn(copy, far, near)

    with open(path) as file:
        text = file.read()
    for address in json.loads(re.search(r"^sequencers = (.*)", text, re.MULTILINE).group(1)):
        listener = socket.create_server((c.ip, 0))
        text = text.replace(f'"{address}"', '"%s:%d"' % listener.getsockname())  # noqa: UP031
        spawn(accept, listener, int(address.split(":")[1]))
    with open(path, "w") as file:
        file.write(text)
    flows.set()
    return flows


def scenario():
    c = Cluster({"central-bank": 1, "a": 2}, sequencers=4)
    flows = relay(c, "a")
    c.up()
    if not CONTROL:
        flows.clear()
    c.cli("govern", "add-instrument", "XS9", "--kind", "bond", "--issuer", "a")
    c.call("a", "registry", 1, catch_up=True)
    legs = [leg("a", "a", 77, "XS9", kind="KIND_ISSUE")]
    assert outcome(c.call("a", "submit", 1, submitter="a", trade_id="t", legs=legs, wait=True)) == "COMMITTED"
    threading.Timer(3, flows.set).start()
    said = c.cli("balances", "--as-issuer", "--as", "a", check=False)
    if "NOT_ISSUER" in said:
        raise Broken("a has issued XS9, and is told: " + " ".join(said.split()))
    return "a is taken for an issuer"


run(scenario)
