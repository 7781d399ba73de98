#!/usr/bin/env python3
"""docs/operate/quotas.md: a token may have `unsent_bytes`, 64 MiB by default, "of answers that it has not yet read". Beyond that a read
"gets `QUOTA_EXCEEDED`", and "At four times the setting, the connection is closed."

One party's token asks for a page of contracts on each of 500 connections of HTTP/1.1, which is what the Python client uses, and does
not read the answers. None is refused, no connection is closed, and the node's memory grows by all of them: some 550 MB. A token may have
1,024 connections, so that is over 1 GB for each party's token, and more with longer answers. Streams that are not read do the same.

Cause: `Piece` in crates/access/src/unsent.rs counts an answer until the connection drops it. Over HTTP/1.1 hyper copies each piece into
a buffer of its own and drops it at once, if the socket has no vectored writes, as `Coalesced` in crates/shell/src/coalesced.rs has none.

With CONTROL=1 each answer is read, and its connection closed."""

import http.client
import json
import re
import socket
import time
from pathlib import Path

from connectors import limited_profile
from harness import Broken, Cluster, leg, run
from services import CONTROL

PARTY, CONNECTIONS, CLOSES_AT_MIB = "central-bank", 500, 4 * 64


def scenario() -> str:
    c = Cluster({PARTY: 1}, sequencers=4)
    limited_profile(c, PARTY)
    c.up()
    c.settle(PARTY, "issue", leg(PARTY, PARTY, 100000, kind="KIND_ISSUE", contracts=50000))
    headers = {"authorization": "Bearer " + c.setting("clients/desk.toml", "token")}

    def memory_mib() -> int:
        return int(re.search(r"RssAnon:\s*([0-9]+)", Path(f"/proc/{c.processes[PARTY].pid}/status").read_text())[1]) // 1024

    before, unread, refused = memory_mib(), [], 0
    for _ in range(CONNECTIONS):
        link = c.connect(PARTY)
        link.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20 if CONTROL else 4096)
        try:
            link.request("POST", "/v1/contracts", json.dumps({"party": PARTY, "page_size": 10000}), headers)
            response = link.getresponse()
        except (OSError, http.client.HTTPException):
            refused += 1
            continue
        assert response.status in (200, 429), response.read()
        refused += response.status == 429
        if CONTROL or response.status == 429:
            response.read()
            link.close()
        else:
            unread.append((link, response))
    time.sleep(2)
    grown = memory_mib() - before
    if grown > CLOSES_AT_MIB + 64:
        raise Broken(f"with {len(unread)} unread answers of one token, the node holds {grown} MiB more, and has refused {refused}")
    return f"the node holds {grown} MiB more, and has refused {refused}"


run(scenario)
