#!/usr/bin/env python3
"""docs/integrate/accounts.md, After a resumed log: an owner's "instructions wait with `KIND_FROZEN` until the issuer has reopened too".
docs/operate/upgrade.md: "`resume-log` works too, and puts the new format in force."

Trigger: as in 12000, but the log was written under format 7, and the new build resumes it. Two banks reopen and give a funded trade that has a
day left. The bond's issuer is slower. The seller is never shown KIND_FROZEN, and the trade expires for good after 100 attempts.
That takes 46 minutes, so a calendar with days of 2 s shortens the pauses between the attempts.

Cause: `awaits_word_of_issuer` (participant/src/accounts.rs) wants the resumption to be later than `REVISED_AT`. Here both are one offset, although
every reopening after it is made and told under format 8.

With CONTROL=1 the ledger is upgraded before its log is lost."""
import json
import os
import signal
import time

from depot import CONTROL, give, ledger, ok
from disaster import SEQUENCERS, all_ready, copy_disks, resume_log
from harness import FAR, Broken, run, until
from releases import release


def scenario():
    with release(7):
        c = ledger("bank-a", "bank-b")
        c.reopen_accounts = lambda: None
        c.up()
        give(c, "bank-a", 10, "XS1"), give(c, "bank-b", 70)
        if CONTROL:
            c.kill(*c.nodes, number=signal.SIGTERM)
        else:
            copy_disks(c), give(c, "bank-b", 1)
    if CONTROL:
        c.up(), c.cli("govern", "upgrade")
        give(c, "bank-b", 1), copy_disks(c), give(c, "bank-b", 1)
    c.kill(*c.nodes, number=signal.SIGTERM)
    c.wipe(*SEQUENCERS)
    for node in SEQUENCERS:
        os.rename(f"{c.root}/{node}-old", f"{c.dir}/nodes/{node}/data")
    c.start(*c.nodes)
    assert until(lambda: all("LOG_LOST" in c.health(node).get("alarms", ()) for node in SEQUENCERS), 30)
    resume_log(c)
    assert until(lambda: all_ready(c), 60)
    c.cli("govern", "upgrade")

    def reopen(party):
        seen = c.call(party, "accounts", party=party, min_offset=c.now(party))["offset"]
        ok(c.call(party, "set-account", party=party, account="*", state="STATE_OPEN", as_of=seen))

    for party in "central-bank", "bank-a", "bank-b":
        reopen(party)
    at, second = c.now("bank-a"), 10**6
    dates = [time.strftime("%Y-%m-%d", time.gmtime(at / second + n * 86400)) for n in range(200)]
    days = [{"date": date, "opens_at": at + 2 * n * second, "cash_cut_off": at + (2 * n + 2) * second - 2, "closes_at": at + (2 * n + 2) * second - 1} for n, date in enumerate(dates)]
    with open(c.root + "/calendar.json", "w") as file:
        json.dump({"days": days}, file)
    c.cli("govern", "set-calendar", c.root + "/calendar.json")
    terms = {"reference": "r", "instrument": "XS1", "quantity": 10, "currency": "EUR", "cash_amount": 70, "settle_by": FAR, "settle_from": at}
    ok(c.call("bank-a", "make-offer", party="bank-a", counterparty="bank-b", direction="DIRECTION_DELIVER", **terms))
    ok(c.call("bank-b", "make-offer", party="bank-b", counterparty="bank-a", direction="DIRECTION_RECEIVE", **terms))

    def state():
        return c.call("bank-a", "offer", party="bank-a", reference="r")["state"]

    until(lambda: time.sleep(1) or state() == "STATE_EXPIRED", 70)
    reopen("registrar")
    if not until(lambda: state() == "STATE_SETTLED", 2 if state() == "STATE_EXPIRED" else 35):
        attempts = c.call("bank-a", "instructions", party="bank-a", include_finished=True)["instructions"][0]["attempts"]
        raise Broken(f"a funded trade with a day left is {state()} after {len(attempts)} attempts, since its issuer had yet to reopen")
    return "it waited for the issuer, and settled"


run(scenario)
