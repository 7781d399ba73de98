#!/usr/bin/env python3
"""A7: an instruction "that would debit a frozen account stays pending with KIND_FROZEN ... and goes on when it opens". A12, C29: after a resumed log
every holding is frozen until its issuer reopens, and what its owners give again waits for that.

Trigger: the log is resumed. Two banks reopen their accounts and give a funded, matched trade again, which has a day left. The bond's issuer is slower.
The seller is never shown KIND_FROZEN. Its node makes attempt after attempt, which the issuer's node rejects, and after the hundredth the trade is EXPIRED for good.
That takes 46 minutes, which REAL=1 waits out. Otherwise a calendar with days of 2 s shortens the pauses between the attempts.

Cause: `holding_state` (crates/participant/src/accounts.rs) knows of an issuer's freeze by resumption only at the issuer's node, and `set_state`
(core/accounts.rs) tells owners nothing of a reopening. So the owner's node releases, and each rejection counts towards MAX_ATTEMPTS (`go_on_after_abort`).

CONTROL=1 has the issuer freeze the holding by a call, on a log that is not resumed."""
import json
import os
import time

from disaster import copy_disks, go_on_from_the_copies
from harness import FAR, Broken, Cluster, run, until

CONTROL, REAL = (os.environ.get(it) == "1" for it in ("CONTROL", "REAL"))


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.reopen_accounts = lambda: None
    c.up()
    c.fund("bank-a", 10, "XS1", "registrar")
    c.fund("bank-b", 70)

    def set_account(party, account, state, **more):
        seen = c.call(party, "accounts", party=party, min_offset=c.now(party))["offset"]
        assert "offset" in c.call(party, "set-account", party=party, account=account, state=state, as_of=seen, **more)

    terms = {"reference": "r", "instrument": "XS1", "quantity": 10, "currency": "EUR", "cash_amount": 70, "settle_by": FAR, **({} if REAL else {"settle_from": c.now("bank-a")})}
    sell = lambda: c.call("bank-a", "make-offer", party="bank-a", counterparty="bank-b", direction="DIRECTION_DELIVER", **terms)
    buy = lambda: c.call("bank-b", "make-offer", party="bank-b", counterparty="bank-a", direction="DIRECTION_RECEIVE", **terms)
    show = lambda: c.call("bank-a", "offer", party="bank-a", reference="r")
    if CONTROL:
        set_account("registrar", "bank-a", "STATE_FROZEN", instrument="XS1")
    else:
        copy_disks(c)
        c.traffic(0.1, legs=1)
        go_on_from_the_copies(c)
        for party in "central-bank", "bank-a", "bank-b":
            set_account(party, "*", "STATE_OPEN")
    if not REAL:
        at, second = c.now("bank-a"), 10**6
        date = lambda n: time.strftime("%Y-%m-%d", time.gmtime(at / second + n * 86400))
        days = [{"date": date(n), "opens_at": at + 2 * n * second, "cash_cut_off": at + (2 * n + 2) * second - 2, "closes_at": at + (2 * n + 2) * second - 1} for n in range(200)]
        with open(c.root + "/calendar.json", "w") as file:
            json.dump({"days": days}, file)
        c.cli("govern", "set-calendar", c.root + "/calendar.json")
    assert "state" in sell() and "state" in buy()
    began = time.time()
    until(lambda: time.sleep(1) or show()["state"] == "STATE_EXPIRED", 2900 if REAL else 70)
    waited = time.time() - began
    set_account("registrar", *(("bank-a", "STATE_OPEN") if CONTROL else ("*", "STATE_OPEN")), **({"instrument": "XS1"} if CONTROL else {}))
    if not until(lambda: show()["state"] == "STATE_SETTLED", 2 if show()["state"] == "STATE_EXPIRED" else 35):
        attempts = c.call("bank-a", "instructions", party="bank-a", include_finished=True)["instructions"][0]["attempts"]
        raise Broken(f"a funded trade with a day left is {show()['state']} after {waited:.0f} s and {len(attempts)} attempts, since its issuer had yet to reopen")
    return "it waited for the issuer, and settled"


run(scenario)
