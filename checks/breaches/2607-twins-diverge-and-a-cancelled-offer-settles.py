#!/usr/bin/env python3
"""An offer settles after its cancellation was confirmed, because twins disagree once many offers have expired together.

Promise (docs/integrate/offers.md): "Once a hold or a cancellation has been answered, nothing more settles". And
docs/concepts/protocol.md: a participant is "a deterministic state machine", and "two replicas agree without talking to each other".

What happens: bank-b makes 16,384 offers to bank-a with one settle-by time, such as a day's close, and they expire unmatched. One of
bank-a's two replicas was restarted before that, which is the only fault. bank-b makes 600 more offers. bank-a then makes an offer
to buy, and cancels it at its other replica, which answers CANCELLED. When bank-b offers the other side, the trade settles all the
same, and bank-a's cash is gone. The twins give the offer different numbers, and one raises KEYS_STOLEN.

Cause: `Head` in participant/src/state/head.rs caches the least 512 timers, and needs their order in memory to be that on the disk.
`Serial` in participant/src/state/schema/offers.rs derives an ascending `Ord`, but is written inverted. So when a party has over
512 offers' timers at one offset, the scan that resumes at `rest_from` has already passed all the newer ones, which are never taken.
A replica that has restarted begins at the first row, and takes them all. The two then count other numbers of alleged offers as
kept, so one drops what the other keeps, and they number later offers differently. `OfferNotice::Changed` names its offer by that
number, so a cancellation or a hold takes effect at one twin only, or on another offer.

CONTROL=1 leaves out the restart.
"""

from bulk import many
from harness import *


def offer(party, reference, quantity, settle_by=FAR, **more):
    direction, other = ("DIRECTION_DELIVER", "bank-a") if party == "bank-b" else ("DIRECTION_RECEIVE", "bank-b")
    terms = {"instrument": "XS1", "quantity": quantity, "currency": "EUR", "cash_amount": 9000, "settle_by": settle_by}
    return dict(terms, party=party, reference=reference, direction=direction, counterparty=other, **more)


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 2, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 9000)
    c.fund("bank-b", 100, "XS1", "registrar")
    now = lambda: int(c.call("bank-b", "offset")["now"])

    close = now() + 45 * 10**6
    many(c, "bank-b", "make-offer", [offer("bank-b", f"monday-{number}", 1000 + number, close) for number in range(16384)])
    if not os.environ.get("CONTROL"):
        c.kill("bank-a-1", number=signal.SIGTERM)
        c.up("bank-a-1")
    assert now() < close, "the machine is too slow"
    assert until(lambda: now() > close + 4 * 10**6, 60)
    many(c, "bank-b", "make-offer", [offer("bank-b", f"tuesday-{number}", 1000 + number) for number in range(600)])

    many(c, "bank-a", "make-offer", [offer("bank-a", "mistake", 100)])
    answer = c.call("bank-a", "cancel-offer", party="bank-a", reference="mistake")
    assert answer["state"] == "STATE_CANCELLED", answer
    time.sleep(1)
    many(c, "bank-b", "make-offer", [offer("bank-b", "sale", 100)])

    has_paid = until(lambda: c.balance("bank-b") > 0, 10)
    time.sleep(1)
    shown = [c.call("bank-a", "offer", replica=it, party="bank-a", reference="mistake", min_offset=answer["offset"]) for it in (0, 1)]
    shown = ["{}, number {}".format(it["state"], it["number"]) for it in shown]
    if has_paid or shown[0] != shown[1]:
        alarms = sorted(set(re.findall("KEYS_STOLEN|UNAPPROVED_COMMIT", c.log("bank-a") + c.log("bank-a-1"))))
        raise Broken("after CANCELLED was answered, bank-b has been paid {} EUR; the twins show {}; alarms: {}".format(int(c.balance("bank-b")), shown, alarms))
    return "the offer stayed cancelled at both twins, and nothing moved"


run(scenario)
