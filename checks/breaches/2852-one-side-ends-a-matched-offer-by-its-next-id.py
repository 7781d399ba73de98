#!/usr/bin/env python3
"""offers.md: "An unmatched offer is cancelled at once, but a matched one takes both sides", and its instruction "can be changed
only through its offer". "The remainder stays pending under the same references, and settles in trades whose ids end with `.2`".

bank-a and bank-b have matched offers that may settle in parts. bank-a sees the id of the first part among its instructions, and
gives an ordinary instruction under that id with `.2`. Once the first part has settled, bank-a's offer has failed. bank-b is never
told: its offer stays pending although it has the bonds, and it cannot even cancel it.

The cause: nothing keeps a client from the ids that begin with `offer-` (`OfferLink::ID_PREFIX` is checked by no call).
`instruct_remainder` finds the id in use, and `advance_offer` ends the offer with no word to the counterparty
(participant/src/core/offer/life_cycle.rs).

CONTROL=1 leaves out that instruction."""
from harness import *


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.grant("bank-b", "registrar", "XS1")
    show = lambda party: c.call(party, "offer", party=party, reference="r")
    settled = lambda: int(show("bank-b").get("settled_quantity", 0))
    issue = lambda id, amount: c.settle("registrar", id, leg("registrar", "bank-b", amount, "XS1", kind="KIND_ISSUE"))
    for party, direction, other in ("bank-b", "DIRECTION_DELIVER", "bank-a"), ("bank-a", "DIRECTION_RECEIVE", "bank-b"):
        terms = {"party": party, "direction": direction, "counterparty": other, "instrument": "XS1", "quantity": 100, "settle_by": FAR}
        answer = c.call(party, "make-offer", reference="r", min_partial=10, **terms)
        assert "error" not in answer, answer
    assert until(lambda: all(show(it)["state"].endswith("PENDING") for it in ("bank-a", "bank-b")), 20)

    if not os.environ.get("CONTROL"):
        id = re.search(r"offer-[0-9a-z]+", json.dumps(c.call("bank-a", "instructions", party="bank-a"))).group()
        legs = [leg("bank-a", "registrar", 1, "XS1")]
        c.call("bank-a", "instruct", party="bank-a", coordinator="bank-a", trade_id=id + ".2", legs=legs, settle_by=FAR)
    issue("first", 30)
    assert until(lambda: settled() == 30, 20), show("bank-b")
    issue("second", 70)
    if until(lambda: settled() == 100, 15):
        return "the remainder settled"
    states = show("bank-a")["state"], show("bank-b")["state"]
    after = c.call("bank-b", "cancel-offer", party="bank-b", reference="r").get("state")
    raise Broken("with 30 of 100 settled, bank-a's offer is {} and bank-b's is {}. After its cancellation, that is {}".format(*states, after))


run(scenario)
