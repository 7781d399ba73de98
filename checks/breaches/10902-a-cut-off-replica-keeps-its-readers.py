#!/usr/bin/env python3
"""Promises C30 (clients move to the other endpoint when one is frozen) and C34 (a true retry flag). docs/integrate/api.md allows a read to lag, and
crates/client/src/follow.rs says itself that "a replica that is cut off from the log is as good as frozen".

Trigger: an ordinary fault. The site of bank-a's first replica has been cut off for 15 s, and that replica reports that it is not ready. Commands that change something
go to the twin. Commands that read never do, for as long as the cut lasts, and give no warning. So a clerk who has just released an offer and opened an account is
shown them as held and frozen, a new offer is UNKNOWN_OFFER with "Trying the same again will not help", and a payment that has committed has no receipt.
With CONTROL=1 the site is lost outright.

Cause: `Shared::ask` and `Shared::read` in crates/participant-node/src/shared.rs answer whatever the node's health, unless a minimum offset is named. A command has
seen no offset, and starts at the first endpoint. A library that only reads can stay too, since its probes go by `lag_ms`, which stands still (10900).
"""
import shlex
import time

from cuts_sites import CONTROL, Sites
from harness import Broken, run


def scenario():
    c = Sites({"central-bank": [1, 2], "registrar": [1, 2], "bank-a": [3, 1], "bank-b": [2, 1]})
    c.up(), c.fund("bank-a", 1000)
    say = lambda line, check=True: " ".join(c.cli(*shlex.split(line), "--as", "bank-a", check=check).split())
    say("offer deliver 5 XS1 --to bank-b --reference old --settle-within 1h --hold"), say("accounts open bank-a/x"), say("accounts freeze bank-a/x")
    (c.net.lose if CONTROL else c.net.cut)(3)
    time.sleep(15)
    say("offers amend old --release"), say("accounts open bank-a/x"), say("submit --id s1 '5 EUR from bank-a to bank-a/x'")
    say("offer deliver 7 XS1 --to bank-b --reference new --settle-within 1h")
    time.sleep(5)
    wrong = {
        "`offers show` has a released offer on hold": "release its hold" in say("offers show old", False),
        "`accounts list` has an open account as frozen": "bank-a/x ┆ frozen" in say("accounts list", False),
        "a new offer is UNKNOWN_OFFER": "UNKNOWN_OFFER" in say("offers show new", False),
        "a committed trade's receipt is NOT_COMMITTED": "NOT_COMMITTED" in say("receipt s1", False),
    }
    assert c.health("bank-a-1")["ready"], "the twin is not well"
    if any(wrong.values()):
        raise Broken("5 s after the changes were confirmed, and 20 s into the cut, " + "; ".join(what for what in wrong if wrong[what]))
    return "every read came from the twin"


run(scenario)
