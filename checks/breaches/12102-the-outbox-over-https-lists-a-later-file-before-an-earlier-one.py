#!/usr/bin/env python3
"""docs/integrate/iso20022.md: `GET outbox` gives "the oldest 10,000", and with `--messages-per-file`, "Read the files in the order of their
names, and their messages from the top."

A bank's program does just that over HTTPS while the gateway is busy: it lists the outbox, and takes the files in the order of their names.
A listing now and then has a later file and lacks an earlier one, which comes only in the next. So the bank reads messages out of
their order, and one that asks only for names beyond its last never reads them.

Cause: `list` in crates/iso20022/src/https.rs reads the folder once while files are renamed into it, and a file system with hashed folders,
such as ext4, then misses some and shows later ones. `list` in inbox.rs knows of that, and lists twice.

TMPDIR must be on such a file system. With CONTROL=1 the bank lists only once the gateway has written all."""

import http.client
import json
import socket
import time

from connectors import instruction, many
from gateway import Gateway
from harness import Broken, Cluster, run, until
from services import CONTROL, write

COUNT = 3000


def scenario() -> str:
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    keys, address = f"{c.dir}/nodes/bank-a/keys", c.ip + ":8443"
    https = "--listen", address, "--certificate", keys + "/api.pem", "--key", keys + "/api.key"
    gateway = Gateway(c, "bank-a", "--as", "bank-a", "--messages-per-file", "1", *https)
    assert until(lambda: socket.socket().connect_ex((c.ip, 8443)) == 0, 10)
    link, headers = http.client.HTTPSConnection(address, context=c.tls, timeout=30), c.headers("bank-a")

    def get(path: str) -> str:
        link.request("GET", "/v1/bank-a/outbox" + path, headers=headers)
        response = link.getresponse()
        text = response.read().decode()
        assert response.status == 200, text
        return text

    rows = "".join(f"B-{n},deliver,bank-a,XS1,{n + 1}\n" for n in range(COUNT))
    c.cli("offers", "book", write(c.root + "/rows.csv", "reference,direction,counterparty,instrument,quantity\n" + rows), "--settle-within", "1h", "--as", "bank-b")
    gateway.put(many([instruction(f"A-{n}", "bank-a", "bank-b", "RECE", n + 1) for n in range(COUNT)]))
    time.sleep(30 if CONTROL else 0)
    taken, news_at = {}, time.time()
    while time.time() < news_at + 5:
        new = [it for it in json.loads(get(""))["messages"] if it not in taken]
        taken |= dict.fromkeys(sorted(new))
        news_at = time.time() if new else news_at
    names, late, newest = list(taken), [], ""
    assert len(names) >= COUNT, len(names)
    for name in names:
        late += [name] * (name < newest)
        newest = max(newest, name)
    if late:
        raise Broken(f"{len(late)} of {len(names)} files were first listed after a later one")
    return f"{len(names)} files were listed in their order"


run(scenario)
