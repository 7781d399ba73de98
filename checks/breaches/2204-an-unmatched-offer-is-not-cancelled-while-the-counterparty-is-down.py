#!/usr/bin/env python3
"""offers.md: "An unmatched offer is cancelled at once, but a matched one takes both sides", where unmatched means "No offer is bound to it".

bank-b offers to deliver, and its node stops. bank-a offers to receive. GetOffer says that this is unmatched, and waits for bank-b "to
instruct", which bank-b has done. bank-a cancels. The answer is an offer that is still unmatched, and is not cancelled. When bank-b's node is
back the offer is pending, and only bank-b can let bank-a out. So either the state or the cancellation is wrong: it would be right to show
the offer as pending, and right to cancel it.

Cause: the receiver's own allegement makes the bond `Bound` (`tighten_bond`, crates/participant/src/core/offer/life_cycle.rs), and
`advance_offer` cancels alone only while it is `Loose`. But the state that is shown (`OfferRecord::follow`, state/schema/offers.rs) is that of
the instruction, which is unmatched until the deliverer's node has answered.

CONTROL=1 leaves bank-b's node running."""
from harness import *

CONTROL = os.environ.get("CONTROL") == "1"


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    terms = {"reference": "r", "instrument": "XS1", "quantity": 100, "settle_by": FAR}
    show = lambda: c.call("bank-a", "offer", party="bank-a", reference="r")
    c.call("bank-b", "make-offer", party="bank-b", direction="DIRECTION_DELIVER", counterparty="bank-a", **terms)
    stopped = [] if CONTROL else [it for it in c.nodes if it.startswith("bank-b")]
    c.kill(*stopped)
    c.call("bank-a", "make-offer", party="bank-a", direction="DIRECTION_RECEIVE", counterparty="bank-b", **terms)
    time.sleep(5)
    before = show()
    if before["state"] != "STATE_UNMATCHED":
        return "the offer is shown as " + before["state"]
    answer = c.call("bank-a", "cancel-offer", party="bank-a", reference="r")
    if answer["state"] == "STATE_CANCELLED":
        return "the unmatched offer was cancelled at once"
    c.up(*stopped)
    time.sleep(3)
    raise Broken("the offer was STATE_UNMATCHED, waiting for {}. CancelOffer answered {}, and with bank-b back it is {}".format([it["text"] for it in before["waiting_for"]], answer["state"], show()["state"]))


run(scenario)
