#!/usr/bin/env python3
"""dates.md, Priorities: a high instruction collects the funds "while it is matched, due, within its hours, and neither held nor
suspended".

bank-a has 100, and owes bank-b 100 with high priority on a later date. Governance suspends bank-b. bank-a spends 40, and the date
comes. A payment of 10 to another bank then waits for funds for good, although bank-a has 60: the suspended instruction collects them.

The cause: whether an instruction collects is stored (`Rank::blocks`), and a suspension changes that only through a recount.
`Look::act` (participant/src/scheduler/look.rs) sends none for one that is funded and stands in a waitlist, since it counts on
its turn. If the funds go first, that turn never comes.

CONTROL=1 leaves out the order of the two events, so that bank-a spends before the suspension."""
from harness import *


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1, "bank-c": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 100)
    show = lambda id: c.call("bank-a", "instruction", party="bank-a", coordinator="bank-a", trade_id=id)
    becomes = lambda id, state: until(lambda: show(id)["state"].endswith(state), 20)

    def owes(id, payee, amount, **controls):
        terms, legs = {"coordinator": "bank-a", "trade_id": id, "settle_by": FAR}, [leg("bank-a", payee, amount)]
        answers = [
            c.call("bank-a", "instruct", party="bank-a", legs=legs, **terms, **controls),
            c.call(payee, "instruct", party=payee, legs=legs, **terms),
            c.call("bank-a", "coordinate", sides=["bank-a", payee], **terms),
        ]
        assert not any("error" in it for it in answers), answers

    def spend():
        owes("spent", "bank-c", 40)
        assert becomes("spent", "SETTLED"), show("spent")

    def suspend():
        c.cli("govern", "suspend", "--party", "bank-b")
        time.sleep(3)

    date = time.time() + 20
    owes("high", "bank-b", 100, priority="PRIORITY_HIGH", settle_from=int(date * 10**6))
    assert becomes("high", "PENDING"), show("high")
    time.sleep(3)
    for event in (spend, suspend) if os.environ.get("CONTROL") else (suspend, spend):
        event()
    assert time.time() < date, "the date came too soon"
    time.sleep(date + 2 - time.time())
    owes("small", "bank-c", 10)
    if not becomes("small", "SETTLED"):
        why = [[it["text"] for it in show(id)["waiting_for"]] for id in ("small", "high")]
        raise Broken("with a balance of %d, a payment of 10 waits for %s. The high one waits for %s" % (c.balance("bank-a"), *why))  # noqa: UP031
    return "the suspended instruction kept no funds"


run(scenario)
