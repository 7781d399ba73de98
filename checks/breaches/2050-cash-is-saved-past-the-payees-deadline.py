#!/usr/bin/env python3
"""docs/integrate/instructions.md: "With `settle_by`, the nodes see an instruction through [...] The earliest of the sides' and the coordinator's times
counts." I5 is broken if "a matched, funded instruction stays open or expires on a healthy ledger".

bank-a is in a gridlock, and is paid enough for one matched payment 12 s before the payee's deadline, which its node has been told. The node saves
that cash for as long as small receipts come in, since bank-a's own deadline is far off. The payment expires with its cash unused.

The cause: `Book::observe` (participant/src/netting/book.rs) sets `settle_by` from the party's own term, where `MatchState::deadline` has the
earliest that the node has heard of. With CONTROL=1 the payer gives the earlier time itself, and the payment settles."""
from harness import *


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1, "bank-c": 1}, 'netting_agent = "registrar"', sequencers=4)
    c.up()
    c.fund("bank-b", 100)

    def owes(id, payer, payee, amount, deadlines=None, hold=False):
        if deadlines is None:
            deadlines = {}
        terms = {"coordinator": payer, "trade_id": id, "netting": True}
        for party in payer, payee:
            own = {"party": party, "settle_by": deadlines.get(party, FAR), "hold": hold and party == payer}
            answer = c.call(party, "instruct", legs=[leg(payer, payee, amount)], **own, **terms)
            assert "error" not in answer, answer
        assert "error" not in c.call(payer, "coordinate", sides=[payer, payee], settle_by=FAR, **terms)

    for n in range(30):
        owes(f"small-{n}", "bank-b", "bank-a", 1, hold=True)
    owes("large", "bank-a", "bank-c", 9000)
    owes("back", "bank-b", "bank-a", 9000)
    deadline = int(time.time()) + 16
    owes("due", "bank-a", "bank-c", 1000, {"bank-a" if os.environ.get("CONTROL") == "1" else "bank-c": deadline * 10**6})
    state = lambda: c.call("bank-a", "instruction", party="bank-a", coordinator="bank-a", trade_id="due")["state"]
    time.sleep(3)
    assert state() == "STATE_PENDING", state()
    c.fund("bank-a", 1000)
    left = deadline - time.time()
    assert left > 6, "the machine is too slow"
    for n in range(30):
        if state() == "STATE_SETTLED":
            return "it settled in time"
        if state() == "STATE_EXPIRED":
            raise Broken("a matched payment of 1000 EUR was funded {:.0f} s before its deadline, and expired. bank-a holds {}".format(left, int(c.balance("bank-a"))))
        c.call("bank-b", "amend-instruction", party="bank-b", coordinator="bank-b", trade_id=f"small-{n}", hold="HOLD_OFF")
        time.sleep(0.7)
    raise Broken(f"it is {state()} after its deadline")


run(scenario)
