#!/usr/bin/env python3
"""Paging through `ListOffers` skips offers in silence, if a later page is asked of a twin that lags.

Promise (R6, U1): paging gives each row once, and cutting off a node "may cost time, but never a right answer".

Trigger: a party makes 10 offers. One twin's link to the sequencers stalls, and the party makes 20 more. The first page of 10 comes from
the other replica, and the rest from the lagging one, with the page token and no `min_offset`. Ten open offers are on no page.

Cause: the token has only a number and no offset, unlike those of balances, contracts and updates, and `numbers_on_page`
(participant/src/snapshot/queries/offers.rs) lowers a number that the replica has not reached with `first.min(count)`.

CONTROL=1 does not stall the link.
"""
import contextlib
import json
import os
import re
import socket
import threading

from harness import FAR, Broken, Cluster, run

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
    c = Cluster({"registrar": 1, "a": 2, "b": 1}, sequencers=4)
    flows = relay(c, "a-1")
    c.up()
    for n in range(1, 31):
        terms = {"counterparty": "b", "direction": "DIRECTION_RECEIVE", "instrument": "XS1", "quantity": n, "settle_by": FAR}
        made = c.call("a", "make-offer", party="a", reference=str(n), **terms)["offset"]
        if n == 10 or CONTROL:
            assert "error" not in c.call("a", "offers", 1, party="a", min_offset=made)
        if n == 10 and not CONTROL:
            flows.clear()
    page = c.call("a", "offers", party="a", page_size=10)
    threading.Timer(2, flows.set).start()
    seen = [int(it["reference"]) for it in page["offers"]]
    while page["next_page_token"]:
        page = c.call("a", "offers", 1, party="a", page_size=10, page_token=page["next_page_token"])
        seen += [int(it["reference"]) for it in page["offers"]]
    if missing := sorted(set(range(1, 31)) - set(seen)):
        raise Broken(f"the pages lack the open offers {missing}")
    return "the pages have all 30 offers"


run(scenario)
