#!/usr/bin/env python3
"""C23, C27 (docs/integrate/api.md), and docs/integrate/statements.md. As 10310, with nothing that expires during the halt.

A bank with one sub-account has a busy spell, and then one open offer and ten quiet seconds. The log is lost and resumed. The day's statement fails with `OFFSET_ABANDONED`, every time.

Cause: as 10310. Here a batch ends in the quiet time, and the party's mark becomes the offset before its next change, which is the freezing of its offer at the resumption.
That offset has been given up, and `account_changes` (participant/src/snapshot/queries/accounts.rs) refuses it.

With CONTROL=1 all is the same, but the bank has opened no sub-account."""
from days import day
from depot import *
from harness import Broken, run


def scenario():
    c = ledger("bank-a", "bank-b")
    c.up()
    give(c, "bank-a" if CONTROL else "bank-a/client-7", 100)
    terms = {"party": "bank-a", "direction": "DIRECTION_DELIVER", "counterparty": "bank-b", "instrument": "XS1", "quantity": 1}

    def offer(numbers):
        link = c.connect("bank-a")
        for n in numbers:
            c.send(link, "bank-a", "make-offer", dict(terms, reference=f"S-{n}", settle_by=int((time.time() + 2) * SECOND)))
            link.getresponse().read()

    with ThreadPoolExecutor(16) as threads:
        list(threads.map(offer, [range(first, 1500, 16) for first in range(16)]))
    ok(c.call("bank-a", "make-offer", **terms, reference="open", settle_by=FAR))
    time.sleep(12)
    copy_disks(c)
    give(c, "bank-a", 1)
    go_on_from_the_copies(c)
    for _ in range(3):
        time.sleep(2)
        said = c.cli("statement", day(), "--all-accounts", "--as", "bank-a", check=False)
        if "Closing balances: 1" in said and "error[" not in said:
            return "the statement is whole"
    raise Broken("three times the day's statement ends with " + said[said.index("error["):].splitlines()[0])


run(scenario)
