#!/usr/bin/env python3
"""offers.md, Matching: "Two offers match if all of this holds ... Holds, priorities and settle-by times need not agree", and an offer that
awaits a party's is shown to it as alleged. README: restarting a node may cost time, but never a right answer.

bank-a offers to receive, and its node stops. bank-b, which is funded, offers to deliver, sees no match, and extends its offer by a day.
bank-a's node is back only after bank-a's offer has expired, so bank-a makes a new one. The two offers have the same terms, and every node is
up, but they never match: both stay unmatched, and bank-a is not even shown bank-b's as alleged.

Cause: as it catches up, bank-a's node pairs the first two offers, which uses up the trade's id, and then lets its own expire. The withdrawal
that would give bank-b's offer a new id stands until the later of the two deadlines as they were at the pairing (`announce_withdrawal`,
crates/participant/src/core/offer/life_cycle.rs), since `hear_counterparty` (core/offer/advices.rs) ignores an extension. That time has passed,
so `reminders` (snapshot/submissions/reminders.rs) drops it unsent. bank-b goes on alleging the used id, which `on_advice` passes over.

CONTROL=1 leaves out the extension: bank-b gives a day from the start."""
from harness import *

CONTROL = os.environ.get("CONTROL") == "1"


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-b", 100, "XS1", "registrar")
    terms, soon = {"instrument": "XS1", "quantity": 100}, int((time.time() + 8) * 10**6)
    buy = lambda reference, by: c.call("bank-a", "make-offer", party="bank-a", reference=reference, direction="DIRECTION_RECEIVE", counterparty="bank-b", settle_by=by, **terms)
    state = lambda party, reference: c.call(party, "offer", party=party, reference=reference)["state"]

    assert buy("first", soon)["state"] == "STATE_UNMATCHED"
    c.kill("bank-a")
    answer = c.call("bank-b", "make-offer", party="bank-b", reference="sale", direction="DIRECTION_DELIVER", counterparty="bank-a", settle_by=FAR if CONTROL else soon, **terms)
    if not CONTROL:
        answer = c.call("bank-b", "amend-offer", party="bank-b", reference="sale", settle_by=FAR)
    assert (answer.get("state"), answer.get("settle_by")) == ("STATE_UNMATCHED", str(FAR)), answer
    time.sleep(soon / 10**6 + 2 - time.time())
    c.up("bank-a")
    assert state("bank-a", "first") == "STATE_EXPIRED"
    time.sleep(2)
    assert state("bank-b", "sale") == "STATE_UNMATCHED"
    buy("second", FAR)
    if not until(lambda: state("bank-a", "second") == "STATE_SETTLED", 30):
        alleged = c.call("bank-a", "offers", party="bank-a", state="STATE_ALLEGED")["offers"]
        raise Broken("two funded offers with the same terms do not match: bank-a's is {}, bank-b's is {}, and bank-a is shown {} alleged offers".format(state("bank-a", "second"), state("bank-b", "sale"), len(alleged)))
    return "the new offer matched and settled"


run(scenario)
