#!/usr/bin/env python3
"""dates.md, Priorities: "A high instruction collects the funds instead. No lower or later one takes what it needs while it is
matched, due, within its hours, and neither held nor suspended." The page also says that "the party's own node enforces that in
its vote".

bank-a has 60. It instructs a high payment of 100, and then a high one of 50. Its counterparty answers the first, which is then
matched and collects. Seconds later it answers the second, which settles and leaves 10.

The cause: the order among high instructions is only in the scheduler (`Waitlist::next` in participant/src/scheduler/waitlist.rs),
which has no say over a release that is already out. The vote passes every high instruction (`must_give_way` in
participant/src/core/instruction/controls.rs).

CONTROL=1 leaves out the high priority of the later payment."""
from harness import *


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 60)
    state = lambda id: c.call("bank-a", "instruction", party="bank-a", coordinator="bank-b", trade_id=id)["state"]

    def instruct(party, id, amount, **more):
        terms = {"coordinator": "bank-b", "trade_id": id, "settle_by": FAR}
        answers = [c.call(party, "instruct", party=party, legs=[leg("bank-a", "bank-b", amount)], **terms, **more)]
        if party == "bank-b":
            answers.append(c.call(party, "coordinate", sides=["bank-a", "bank-b"], **terms))
        assert not any("error" in it for it in answers), answers

    instruct("bank-a", "first", 100, priority="PRIORITY_HIGH")
    time.sleep(1)
    instruct("bank-a", "later", 50, priority="PRIORITY_NORMAL" if os.environ.get("CONTROL") else "PRIORITY_HIGH")
    instruct("bank-b", "first", 100)
    assert until(lambda: state("first").endswith("PENDING"), 20), state("first")
    time.sleep(4)
    instruct("bank-b", "later", 50)
    if until(lambda: state("later").endswith("SETTLED"), 8):
        raise Broken("the later payment settled and left {}, while the first is {} and collects 100".format(int(c.balance("bank-a")), state("first")))
    return "the later payment waits"


run(scenario)
