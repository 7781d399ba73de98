#!/usr/bin/env python3
"""docs/integrate/accounts.md, After a resumed log: "To go step by step, open single accounts, or `*` with an `--instrument`." An owner's
instructions wait "until the issuer has reopened too". I2: with `settle_by` the nodes see a trade through.

Trigger: after a resumption a registrar reopens its 1,000 bonds one by one, which takes a second or two, and then `*`. Two banks then give a funded
trade with 20 s to settle. It shows KIND_FROZEN although nothing is frozen, and expires. Format 7 settles it at once.

Cause: `tell_events` (participant/src/snapshot/submissions/events.rs) ends each notice at the first row of `OWN_REOPENINGS`, and a call makes one row.
The next notice waits for the next round of reminders, so a member is told about 8 reopenings a second. A later `*`, and the issuer's announcements and
cancellations of events, queue behind them. No row is ever dropped, so a newcomer or a member that has lost a seed is sent them all again.

With ISSUERS=1 each bond has an issuer of its own at the registrar's node, and one `accounts reopen` for that node is the trigger.
With CONTROL=1 only the party `registrar` reopens there, and only `*`."""
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from depot import CONTROL, SECOND, give, ledger, ok
from disaster import copy_disks, go_on_from_the_copies
from harness import Broken, run, until

BONDS = [f"B{n}" for n in range(1000)]
ISSUERS = os.environ.get("ISSUERS") == "1"


def scenario():
    c = ledger("bank-a", "bank-b")
    c.reopen_accounts = lambda: None
    c.up()
    issuers = [f"issuer-{n}" if ISSUERS else "registrar" for n in range(len(BONDS))]
    if ISSUERS:
        with open(c.root + "/parties.csv", "w") as file:
            file.write("name,host\n" + "".join(f"{name},registrar\n" for name in issuers))
        c.cli("govern", "add-parties", c.root + "/parties.csv")
    with open(c.root + "/bonds.csv", "w") as file:
        file.write("name,kind,issuer\n" + "".join(f"{name},bond,{issuer}\n" for name, issuer in zip(BONDS, issuers, strict=True)))
    c.cli("govern", "add-instruments", c.root + "/bonds.csv")
    give(c, "bank-a", 10, "XS1"), give(c, "bank-b", 70)
    copy_disks(c)
    give(c, "bank-b", 1)
    go_on_from_the_copies(c)

    def reopen(party, instruments):
        seen, link = c.call(party, "accounts", party=party, min_offset=c.now(party))["offset"], c.connect(party)
        for name in instruments:
            c.send(link, party, "set-account", {"party": party, "account": "*", "instrument": name, "state": "STATE_OPEN", "as_of": seen})
            ok(json.load(link.getresponse()))

    for party in "central-bank", "bank-a", "bank-b":
        reopen(party, [""])
    began = time.time()
    if ISSUERS and not CONTROL:
        c.cli("accounts", "reopen", "--profile", c.dir + "/clients/participants/registrar.toml", "--ticket", c.ticket)
    elif not CONTROL:
        with ThreadPoolExecutor(8) as threads:
            list(threads.map(lambda first: reopen("registrar", BONDS[first::8]), range(8)))
    reopen("registrar", [""])
    reopened = time.time()
    terms = {"reference": "r", "instrument": "XS1", "quantity": 10, "currency": "EUR", "cash_amount": 70, "settle_by": c.now("bank-a") + 20 * SECOND}
    ok(c.call("bank-a", "make-offer", party="bank-a", counterparty="bank-b", direction="DIRECTION_DELIVER", **terms))
    ok(c.call("bank-b", "make-offer", party="bank-b", counterparty="bank-a", direction="DIRECTION_RECEIVE", **terms))
    shown = set()

    def state():
        status = c.call("bank-a", "offer", party="bank-a", reference="r")
        shown.update(it["kind"] for it in status["waiting_for"])
        return status["state"]

    until(lambda: state() in ("STATE_SETTLED", "STATE_EXPIRED", "STATE_FAILED"), 30)
    if state() != "STATE_SETTLED":
        raise Broken(f"the issuer had reopened everything within {reopened - began:.1f} s. A funded trade that was given afterwards waited for {sorted(shown)} and is {state()}")
    return f"the trade settled {time.time() - reopened:.1f} s after the reopening, which took {reopened - began:.1f} s"


run(scenario)
