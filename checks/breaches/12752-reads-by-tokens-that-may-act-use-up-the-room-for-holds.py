#!/usr/bin/env python3
"""Promise G20: "No other member, quota or overload can keep a party from cancelling, holding, shortening a deadline, or revoking".

The object store is away and the backlog is full, so the ledger refuses new work. The log keeps a quarter more for holds, cancellations
and votes. Three other members only read the calendar, with their ordinary tokens, which may act. Their reads use up that room, and
the log takes nothing more. bank-a can then neither hold nor cancel an offer. The backlog's limit is small only to save time.

Cause: `Shared::catch_up` in crates/participant-node/src/calls.rs sends the barrier of such a read again as urgent. The
leader takes urgent work until the backlog is `Full` (`Archiving::backlog`), and cannot tell it from a hold.

With CONTROL=1 the overload is the same, and lasts as long, and nobody reads."""

import contextlib
import json
import threading
import time

import overload
from harness import FAR, Broken, Cluster, run, until
from services import CONTROL

SECONDS = 90


def once(c: Cluster, party: str, path: str, body: dict) -> str:
    link = c.connect(party)
    link.request("POST", "/v1/" + path, json.dumps(body), c.headers(party))
    link.sock.settimeout(10)
    try:
        return json.load(link.getresponse()).get("error", {}).get("code", "done")
    except TimeoutError:
        return "unanswered"


def keep_reading(c: Cluster, party: str) -> None:
    while True:
        with contextlib.suppress(OSError, ValueError):
            once(c, party, "calendar", {})
        time.sleep(0.1)


def scenario() -> str:
    c = overload.cluster()
    terms = {"direction": "DIRECTION_DELIVER", "counterparty": "bank-b", "instrument": "XS1", "quantity": 1, "settle_by": FAR}
    for reference in "held", "cancelled":
        assert "error" not in c.call("bank-a", "make-offer", party="bank-a", reference=reference, **terms)
    c.kill("objects-0")
    assert until(lambda: overload.noise(c) == "error OVERLOADED", 30), "the backlog never filled"
    for party in () if CONTROL else ("central-bank", "registrar", "bank-b") * 2:
        threading.Thread(target=keep_reading, args=(c, party), daemon=True).start()
    time.sleep(SECONDS)
    hold = once(c, "bank-a", "amend-offer", {"party": "bank-a", "reference": "held", "hold": "HOLD_ON"})
    cancellation = once(c, "bank-a", "cancel-offer", {"party": "bank-a", "reference": "cancelled"})
    said = f"after {SECONDS} s of the overload, a hold is {hold} and a cancellation {cancellation}"
    if {hold, cancellation} != {"done"}:
        raise Broken(said + ", although the others have only read")
    return said


run(scenario)
