#!/usr/bin/env python3
"""Instructions that can never settle stay open for minutes or hours, since a node tells of only 32 expiries a second.

Promise (docs/integrate/instructions.md): "The earliest of the sides' and the coordinator's times counts, and the others'
instructions then expire too, even those that are given later." "When many instructions expire together, a node pushes 50,000
changes a second."

What happens: 5,000 instructions of bank-a expire. bank-b is late, and gives its sides a moment afterwards, with a day to settle.
No fault is involved, and the ledger is then idle. bank-b's instructions end at exactly 32 a second. The rest go on showing
UNMATCHED, waiting for bank-a "to instruct", which it has done and can never do again. A file of 100,000 takes 52 minutes, and
any other expiry that this member is owed waits among them.

Cause: a round of reminders has `MAX_EXPIRIES` = 32 rows for each member (participant/src/snapshot/submissions/reminders.rs). The
next round comes after 50 ms if `Reminders::wake` was called, and else after 1 s. `on_expiry_notice` in
participant/src/core/instruction/shared_expiry.rs deletes the row without calling it, as `on_told` does for cancellations. Even
with that it would be 640 a second.

CONTROL=1 has bank-b instruct before the deadline, so that its node sees the expiries for itself.
"""
from bulk import many
from harness import *

TRADES = 5000


def listing(c, party, what, **more):
    token = ""
    while True:
        page = c.call(party, what, party=party, page_size=1000, page_token=token, **more)
        yield from page[what]
        token = page["next_page_token"]
        if not token:
            return


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    now = lambda: int(c.call("bank-a", "offset")["now"])
    still_open = lambda party: sum(it["state"] != "STATE_ALLEGED" for it in listing(c, party, "instructions"))

    def instruct(bank, settle_by):
        side = {"party": bank, "coordinator": "bank-a", "legs": [leg("bank-a", "bank-b", 100)], "settle_by": settle_by}
        many(c, bank, "instruct", [dict(side, trade_id=f"t{number:05d}") for number in range(TRADES)])

    if os.environ.get("CONTROL"):
        instruct("bank-b", FAR)
    deadline = now() + 30 * 10**6
    instruct("bank-a", deadline)
    assert now() < deadline, "the machine is too slow"
    assert until(lambda: now() > deadline + 10**6 and not still_open("bank-a"), 60)
    if not os.environ.get("CONTROL"):
        instruct("bank-b", FAR)

    # During a burst, an allegement may take 20 s longer.
    if not until(lambda: time.sleep(1) or not still_open("bank-b"), 35):
        began, before = time.time(), still_open("bank-b")
        time.sleep(10)
        seconds, after = time.time() - began, still_open("bank-b")
        if after:
            raise Broken(
                f"45 s after they were given, {after} of {TRADES} instructions whose other side had expired are still open; {(before - after) / seconds:.0f} end in a second"
            )
    return f"all {TRADES} of bank-b's instructions have ended"


run(scenario)
