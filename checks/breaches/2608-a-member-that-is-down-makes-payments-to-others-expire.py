#!/usr/bin/env python3
"""While one member is down, a bank's funded payments to a healthy member expire, behind those that wait for the absent one.

Promise (docs/concepts/guarantees.md): "While a member is down, the trades that need it wait or are refused, and the others go on."

What happens: bank-a has ample cash, and 40,000 payments for one settlement date that bank-b coordinates. bank-b's node is down when
the date comes, which is the only fault. Ten seconds later a payment from bank-a to bank-c falls due, with 40 s to settle. It needs
nothing of bank-b, and the ledger is nearly idle. It never gets an attempt.

Cause: dated instructions get their turns in the order of their dates, whether or not their coordinator is silent (`next_turn` in
participant/src/scheduler/waitlists.rs). Each turn sends a release to bank-b, for which the sequencer takes 512 envelopes a second
(sequencer/src/replica/flow_control.rs). `Look::act` in participant/src/scheduler/look.rs parks only an attempt that needs a silent
member, and not a release. One that the link refuses goes back to its old place in the waitlist, and the late ones narrow the
window of turns. So all that is behind them waits until the last has gone out.

CONTROL=1 leaves bank-b's node up.
"""
from bulk import many
from harness import *

PAYMENTS = 40000


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1, "bank-c": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 10**12)
    now = lambda: int(c.call("bank-a", "offset")["now"])
    due = now() + 45 * 10**6
    side = {"party": "bank-a", "coordinator": "bank-b", "legs": [leg("bank-a", "bank-b", 100)], "settle_from": due, "settle_by": FAR}
    many(c, "bank-a", "instruct", [dict(side, trade_id=f"t{number:05d}") for number in range(PAYMENTS)])
    terms = {"coordinator": "bank-c", "trade_id": "other", "settle_by": due + 50 * 10**6}
    for bank in "bank-a", "bank-c":
        many(c, bank, "instruct", [dict(terms, party=bank, legs=[leg("bank-a", "bank-c", 100)], settle_from=due + 10 * 10**6)])
    many(c, "bank-c", "coordinate", [dict(terms, sides=["bank-a", "bank-c"])])
    assert now() < due - 3 * 10**6, "the machine is too slow"

    assert until(lambda: now() > due - 3 * 10**6, 60)
    if not os.environ.get("CONTROL"):
        c.kill("bank-b")
    shown = lambda: c.call("bank-c", "instruction", party="bank-c", coordinator="bank-c", trade_id="other")
    assert until(lambda: shown()["state"] in ("STATE_SETTLED", "STATE_EXPIRED", "STATE_FAILED"), 80)
    last = shown()
    if last["state"] != "STATE_SETTLED":
        raise Broken("the payment to bank-c was due and funded for 40 s, had {} attempts, and is {}".format(len(last["attempts"]), last["state"]))
    return "the payment to bank-c settled {:.1f} s after it fell due".format((int(last["attempts"][-1]["offset"]) - due) / 10**6 - 10)


run(scenario)
