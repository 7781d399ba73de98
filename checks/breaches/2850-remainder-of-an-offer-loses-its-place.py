#!/usr/bin/env python3
"""dates.md, Priorities: "Within a priority, the one that has been due for longest goes first." offers.md, Partial settlement:
"The remainder stays pending under the same references."

bank-b owes 100 bonds under an old offer that may settle in parts, and 70 under a later one of the same priority. It gets 30, which
the old offer takes as a part. It then gets 70, which cover exactly the old offer's remainder. The later offer takes them. So each
part sends the oldest fail to the back of the queue.

The cause: an offer's age is that of its present instruction. `instruct_remainder` (participant/src/core/offer/life_cycle.rs) files
a new one for each remainder, `add_side` (participant/src/core/instruction/life_cycle.rs) sets its `filed_at` to now, and
`WaitKey::new` (participant/src/state/schema/controls.rs) sorts by that.

CONTROL=1 leaves out `min_partial`, so that the old offer has no part and waits whole."""
from harness import *

IS_CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.grant("bank-b", "registrar", "XS1")
    show = lambda reference: c.call("bank-b", "offer", party="bank-b", reference=reference)
    settled = lambda reference: int(show(reference).get("settled_quantity", 0))
    issue = lambda id, amount: c.settle("registrar", id, leg("registrar", "bank-b", amount, "XS1", kind="KIND_ISSUE"))

    def agree(reference, quantity, **more):
        for party, direction, other in ("bank-b", "DIRECTION_DELIVER", "bank-a"), ("bank-a", "DIRECTION_RECEIVE", "bank-b"):
            terms = {"party": party, "direction": direction, "counterparty": other, "instrument": "XS1", "quantity": quantity, "settle_by": FAR}
            answer = c.call(party, "make-offer", reference=reference, **terms, **more)
            assert "error" not in answer, answer
        assert until(lambda: show(reference)["state"].endswith("PENDING"), 20), show(reference)

    agree("old", 100, **({} if IS_CONTROL else {"min_partial": 10}))
    time.sleep(3)
    agree("later", 70)
    time.sleep(3)
    issue("first", 30)
    assert until(lambda: settled("old") == (0 if IS_CONTROL else 30), 20), show("old")
    time.sleep(5)
    issue("second", 70)
    assert until(lambda: settled("old") == 100 or settled("later"), 20), (show("old"), show("later"))
    if settled("later"):
        raise Broken("the later offer took the 70 bonds that covered the remainder of the older one, which has settled {} of 100".format(int(settled("old"))))
    return "the older offer settled first"


run(scenario)
