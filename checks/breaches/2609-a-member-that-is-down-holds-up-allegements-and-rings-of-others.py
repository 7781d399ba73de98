#!/usr/bin/env python3
"""While one member is down, a bank's trades with a healthy member are not alleged in time, and their rings expire.

Promise (docs/concepts/guarantees.md): "While a member is down, the trades that need it wait or are refused, and the others go on."
And docs/integrate/instructions.md: an instruction is alleged after 0.5 s, and "during a burst that can take 20 s longer".

What happens: bank-b's node is down, which is the only fault, and bank-a instructs 60,000 payments to it. Afterwards the ledger is
nearly idle. Every two seconds bank-a and bank-c instruct a ring of two payments, with `netting` and 35 s to settle. Many are never
matched, and expire, and the rest take over 20 s.

Cause: the allegements for bank-b go out at 512 a second, and the rest are refused by the link again and again. Only an attempt is
parked for a silent member (`Look::act` in participant/src/scheduler/look.rs). So they fill the queues that all of the node's
follow-ups share (participant/src/scheduler.rs): an allegement for bank-c is deferred behind them, and one that finds no room
in `put` is left to a rescan, which gets on by only 16 refusals in 50 ms.

CONTROL=1 leaves bank-b's node up.
"""
from bulk import many
from harness import *

PAYMENTS, RINGS = 60000, 15
BANKS = ["bank-a", "bank-c"]


def scenario():
    members = {"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1, "bank-c": 1}
    c = Cluster(members, 'netting_agent = "registrar"', sequencers=4)
    c.up()
    c.fund("bank-a", 10**12)
    if not os.environ.get("CONTROL"):
        c.kill("bank-b")
    side = {"party": "bank-a", "coordinator": "bank-a", "legs": [leg("bank-a", "bank-b", 100)], "settle_by": FAR}
    many(c, "bank-a", "instruct", [dict(side, trade_id=f"t{number:05d}") for number in range(PAYMENTS)])

    for number in range(RINGS):
        settle_by = int(c.call("bank-a", "offset")["now"]) + 35 * 10**6
        for sender, receiver in BANKS, BANKS[::-1]:
            terms = {"coordinator": "bank-c", "trade_id": f"{number}-from-{sender}", "settle_by": settle_by, "netting": True}
            for bank in BANKS:
                many(c, bank, "instruct", [dict(terms, party=bank, legs=[leg(sender, receiver, 2**number, "XS1")])])
            many(c, "bank-c", "coordinate", [dict(terms, sides=BANKS)])
        time.sleep(2)

    asked = [{"party": "bank-c", "coordinator": "bank-c", "trade_id": f"{number}-from-bank-a"} for number in range(RINGS)]
    states = lambda: [it["state"] for it in many(c, "bank-c", "instruction", asked, links=1)]
    assert until(lambda: set(states()) <= {"STATE_SETTLED", "STATE_EXPIRED", "STATE_FAILED"}, 60)
    settled = states().count("STATE_SETTLED")
    if settled < RINGS:
        raise Broken(f"{int(RINGS - settled)} of {RINGS} rings between bank-a and bank-c ran out of their 35 s")
    return f"all {RINGS} rings settled"


run(scenario)
