"""Houses with little to spare, which trade in rings of offers that have dates, holds, priorities, parts and netting at once.

Their parties and instruments are in no other rule's books.
"""

import itertools
import time
from collections.abc import Callable, Iterator
from functools import partial
from random import Random
from typing import Any

from deals import LONG_S, in_seconds
from offers import Offers, plain
from receipts import tamper
from rings import verify
from trading import canary, together
from world import FINAL_STATES

Terms = dict[str, Any]

# The first has twins and shares the netting agent's node. The last upgrades late, and has no offers until then.
HOUSES = {"house-c": "central", "house-a": "alpha", "house-b": "beta", "house-g": "gamma"}
REGISTRAR, BANK = "house-registrar", "house-bank"
HOST = HOUSES | {REGISTRAR: "registry", BANK: "central"}
# Each client has a pair of its own, so that no other ring takes the funds on which its ring counts.
PAIRS = [(f"SHARE-{number}", f"PENNY-{number}") for number in range(3)]
SHARES, CURRENCIES = {share: REGISTRAR for share, _ in PAIRS}, {cash: BANK for _, cash in PAIRS}
OWNED_SHARES, OWNED_CASH = 25, 75
PRIORITIES = ["PRIORITY_UNSPECIFIED", "PRIORITY_HIGH", "PRIORITY_NORMAL", "PRIORITY_LOW"]
TWISTS = ["none", "held", "held in a race", "shortened in a race", "cancelled in a race", "not netted"]


def name_of(offer: Terms) -> Terms:
    return {"party": offer["party"], "reference": offer["reference"]}


class Market(Offers):
    hosts, issuers, subject = HOST, SHARES | CURRENCIES, "market"

    def open(self, clients: int) -> list[Callable[[Random], None]]:
        self.follow()
        return [self.match_on, *(partial(self.trade_on, number) for number in range(clients))]

    def _rounds(self, pause: float) -> Iterator[None]:
        while not self.stopping.wait(pause):
            if self.api.cluster.has_new_client:
                yield

    def _pair(self, rng: Random, seller: str, buyer: str, **terms: object) -> list[Terms]:
        """Returns the two sides of one trade. Their references are canaries."""
        sides = [(seller, buyer, "DIRECTION_DELIVER"), (buyer, seller, "DIRECTION_RECEIVE")]
        terms = {"settle_by": in_seconds(LONG_S)} | terms
        offers = [terms | {"party": own, "counterparty": other, "direction": way} for own, other, way in sides]
        for offer in offers:
            offer |= {"reference": canary(rng), "priority": rng.choice(PRIORITIES)}
            self.record.add("secret", promise="D5", text=offer["reference"], hosts=[HOST[offer["party"]]])
        return offers

    def _make(self, rng: Random, offer: Terms) -> Any:
        return self.insist(rng, offer["party"], "MakeOffer", **offer)

    def _change(self, rng: Random, method: str, offer: Terms, **fields: object) -> Any:
        return self.insist(rng, offer["party"], method, **name_of(offer), min_offset=self.api.highest, **fields)

    def _await(self, rng: Random, offer: Terms, holds: Callable[[Terms], bool]) -> Terms | None:
        """Returns the offer once it passes the test, or as it stands when patience has run out."""
        seen = None
        for _ in self.api.tries(self.stopping):
            reply = self._change(rng, "GetOffer", offer)
            if not reply or holds(seen := plain(reply)):
                break
            time.sleep(0.3)
        return seen

    def _end(self, rng: Random, offer: Terms) -> Terms | None:
        return self._await(rng, offer, lambda seen: seen["state"] in FINAL_STATES)

    # ---- Rings

    def trade_on(self, number: int, rng: Random) -> None:
        share, cash = PAIRS[number]
        for turn, _ in enumerate(self._rounds(0.2)):
            for house in HOUSES if turn == 0 else ():
                self.fund(rng, house, share, OWNED_SHARES)
                self.fund(rng, house, cash, OWNED_CASH)
            self._ring(rng, share, cash, TWISTS[(turn + 3 * number) % len(TWISTS)])

    def _ring(self, rng: Random, share: str, cash: str, twist: str) -> None:
        """Every house sells what it buys, so whatever has settled of a ring, the rest of it is funded net."""
        houses, offers = rng.sample(list(HOUSES), rng.choice([2, 3, 4])), []
        is_small = twist != "none" and rng.random() < 0.25
        quantity = rng.randrange(5, 40) if is_small else rng.randrange(101, 300)
        terms = {"instrument": share, "quantity": quantity, "currency": cash, "cash_amount": 3 * quantity + 1}
        for seller, buyer in itertools.pairwise([*houses, houses[0]]):
            date = rng.choice([0, in_seconds(rng.uniform(0, 4))])
            least = rng.choice([0, 0, 5, min(20, quantity)]) * (twist != "none")
            offers += self._pair(rng, seller, buyer, **terms, settle_from=date, min_partial=least, netting=True)
        chosen = rng.choice(offers)
        chosen |= {"hold": twist == "held", "netting": twist != "not netted"}
        made = {offer["reference"]: self._make(rng, offer) for offer in rng.sample(offers, len(offers))}

        time.sleep(rng.uniform(0.5, 4))
        barred = self._twist(rng, twist, chosen, made[chosen["reference"]])
        must_settle = twist in ("none", "held", "held in a race")
        if not must_settle:
            time.sleep(rng.uniform(1, 3))
            together(*[partial(self._change, rng, "CancelOffer", offer) for offer in offers])
        ends = [self._end(rng, offer) for offer in offers]
        more = {"chosen": chosen["reference"], "barred": barred, "must_settle": must_settle}
        self.record.add("market_ring", twist=twist, offers=offers, ends=ends, **more)
        if settled := [end for end in ends if end and end["settlements"]]:
            self._prove(rng, rng.choice(settled))

    def _twist(self, rng: Random, twist: str, offer: Terms, made: Any) -> dict[str, int] | None:
        """Returns the bounds within which the node has confirmed that nothing of this offer settles, if there are any."""
        if twist == "shortened in a race":
            deadline = in_seconds(rng.uniform(0.2, 1))
            return self._change(rng, "AmendOffer", offer, settle_by=deadline) and {"requested_after": deadline}
        if twist == "cancelled in a race":
            reply = self._change(rng, "CancelOffer", offer)
            return reply and {"decided_after": reply.offset}
        if twist.startswith("held"):
            reply = made if twist == "held" else self._change(rng, "AmendOffer", offer, hold="HOLD_ON", if_revision=0, change_id="1")
            time.sleep(rng.uniform(0, 3))
            barred = reply and {"decided_after": reply.offset, "requested_through": self.api.highest}
            self._change(rng, "AmendOffer", offer, hold="HOLD_OFF")
            return barred
        return None

    def _prove(self, rng: Random, end: Terms) -> None:
        """Has `verify` judge the receipt of the offer's last part, and changed copies of it."""
        party, key = end["party"], end["settlements"][-1]
        name = dict(zip(("submitter", "trade_id"), key.split("/")))
        receipt = self.insist(rng, party, "GetReceipt", party=party, min_offset=end["offset"], **name)
        # The keys must be as new as the signature of whichever twin gave the receipt.
        at = self.api.pb.ReadAt(at_least=max(self.api.highest, in_seconds(0)))
        self.insist(rng, REGISTRAR, "GetBalances", party=REGISTRAR, at=at)
        if not receipt or not (keys := self.insist(rng, REGISTRAR, "GetPublicKeys")):
            return
        forged, change = tamper(receipt, rng)
        copies = {"nothing": receipt, change: forged}
        if receipt.batch.trade_count > 1:
            moved = copies["its place in the batch"] = self.api.pb.Receipt.FromString(receipt.SerializeToString())
            moved.batch.index = (moved.batch.index + 1) % moved.batch.trade_count
        exits = {change: verify(self.api.cluster.binary, copy, keys) for change, copy in copies.items()}
        shown = {"legs": self.api.legs(it.leg for it in receipt.legs), "offset": receipt.committed_at}
        self.record.add("market_receipt", party=party, key=key, exits=exits, trades=receipt.batch.trade_count, **shown)

    # ---- Matching

    def match_on(self, rng: Random) -> None:
        for turn, _ in enumerate(self._rounds(2)):
            self._compete(rng, 1000 + turn)

    def _note(self, promise: str, name: str, got: object, expected: object) -> None:
        self.record.add("market_probe", promise=promise, name=name, got=got, expected=expected)

    def _alleged(self, rng: Random, party: str, quantity: int, prices: list[int]) -> None:
        """Waits until the party is shown offers of this quantity at exactly these prices."""
        shown, query = None, {"party": party, "state": "STATE_ALLEGED", "page_size": 1000}
        for _ in self.api.tries(self.stopping):
            shown, token = [], b""
            while page := self.insist(rng, party, "ListOffers", page_token=token, min_offset=self.api.highest, **query):
                shown += [it.cash_amount for it in page.offers if it.quantity == quantity]
                if not (token := page.next_page_token):
                    break
            if (shown := sorted(shown)) == sorted(prices):
                break
        self._note("D6", f"the offers of {quantity} that are alleged to {party}", shown, sorted(prices))

    def _compete(self, rng: Random, quantity: int) -> None:
        """Four sales compete for one purchase. All are on hold, so nothing moves."""
        (seller, buyer), (share, cash), prices = rng.sample(list(HOUSES), 2), PAIRS[0], [102, 99, 101, 103]
        terms = {"instrument": share, "quantity": quantity, "currency": cash, "hold": True}
        sales = [self._pair(rng, seller, buyer, cash_amount=price, **terms)[0] for price in prices]
        near, far = (self._pair(rng, seller, buyer, cash_amount=it, tolerance=2, **terms)[1] for it in (100, 200))
        for sale in sales:
            self._make(rng, sale)
        self._alleged(rng, buyer, quantity, prices)
        self._make(rng, near)
        self._alleged(rng, buyer, quantity, [102, 101, 103])
        matched = self._await(rng, sales[1], lambda seen: seen["state"] != "UNMATCHED")
        self._note("D6", "the older of the two closest sales", matched and matched["state"], "PENDING")

        self._make(rng, far)
        missed = self._await(rng, far, bool)
        fields = missed and [it["field"] for it in missed["near_misses"] if it["theirs"] in ("101", "102", "103")]
        self._note("D6", "the near misses of a purchase at another price", fields, ["cash_amount"])
        other = self.answer(rng, buyer, "MakeOffer", **far | {"cash_amount": 103})[1]
        self._note("D6", "other terms under a reference", other, "ID_CONFLICT")

        self._change(rng, "AmendOffer", far, priority="PRIORITY_LOW", settle_by=far["settle_by"] + 1, if_revision=0)
        stale = self.answer(rng, buyer, "AmendOffer", **name_of(far), hold="HOLD_OFF", if_revision=0)[1]
        after = self._await(rng, far, bool)
        self._note("I46", "a release with an old revision", [stale, after and after["hold"]], ["ID_CONFLICT", True])

        lapsing = self._pair(rng, seller, buyer, cash_amount=300, settle_by=in_seconds(2), **terms)[0]
        if self._make(rng, lapsing):
            end = self._end(rng, lapsing)
            self._note("D6", "an offer whose time has passed", end and end["state"], "EXPIRED")
        for offer in [*sales, near, far]:
            self._change(rng, "CancelOffer", offer)
        self._alleged(rng, buyer, quantity, [])
