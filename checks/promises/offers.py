"""Desks that trade by offers. Their parties and instruments are in no other rule's books."""

import itertools
import math
import threading
import time
from collections.abc import Callable
from functools import partial
from random import Random
from typing import Any

import grpc
from google.protobuf.json_format import MessageToDict

from api import Api
from deals import LONG_S, in_seconds
from trading import Trading, together
from world import REPLICAS, Leg

# The first has twins, and the last two share a node.
HOST = {"desk-c": "central", "desk-a": "alpha", "desk-b": "beta", "desk-b2": "beta"}
SECURITY, CURRENCY = "NOTE", "COIN"
ISSUER = {SECURITY: "desk-a", CURRENCY: "desk-c"}
PLOTS = ["twins", "too far apart", "cancelled by both", "cancelled by one", "released", "cancelled in a race", "in parts"]
NUMBERS = ["offset", "quantity", "cash_amount", "tolerance", "min_partial", "settled_quantity", "settled_cash"]
# These say that the call has had its answer.
ANSWERS = (None, "TOO_LATE", "ID_CONFLICT", "UNKNOWN_OFFER", "INVALID_REQUEST", "NOT_COMMITTED")
ANSWERS += ("EXPIRED", "OVERLOADED_UNTIL_DEADLINE", "INVALID_TIME", "CANCELLED", "INSTRUCTION_MISMATCH")


def plain(offer: Any) -> dict[str, Any]:
    fields = MessageToDict(offer, always_print_fields_with_no_presence=True, preserving_proto_field_name=True)
    fields |= {name: getattr(offer, name) for name in [*NUMBERS, "settle_from"]}
    fields["settlements"] = [f"{it.submitter}/{it.trade_id}" for it in offer.settlements]
    return fields | {"state": fields["state"].removeprefix("STATE_")}


class Offers:
    hosts, issuers, subject, answers = HOST, ISSUER, "offer", ANSWERS

    def __init__(self, api: Api, trading: Trading) -> None:
        self.api, self.record, self.stopping = api, api.record, trading.stopping
        self.numbers, self.must_settle = itertools.count(), []
        self.end: float = math.inf
        self.followers: list[threading.Thread] = []

    def open(self, clients: int) -> list[Callable[[Random], None]]:
        self.follow()
        return [self.offer_on] * clients

    def follow(self) -> None:
        """Starts to read each desk's stream from its beginning, at every replica."""
        for party, member in self.hosts.items():
            for node in REPLICAS[member]:
                self.followers.append(threading.Thread(target=self.read_stream, args=(party, node), daemon=True))
                self.followers[-1].start()

    def offer_on(self, rng: Random) -> None:
        while not self.stopping.wait(rng.uniform(0.2, 1)):
            if self.api.cluster.has_new_format:
                self.play(rng, next(self.numbers))

    def insist(self, rng: Random, caller: str, method: str, **fields: object) -> Any:
        return self.answer(rng, caller, method, **fields)[0]

    def answer(self, rng: Random, caller: str, method: str, **fields: object) -> tuple[Any, str | None]:
        """Makes a call at either twin until it is answered, and returns its reply and its error."""
        if method == "AmendOffer" and "if_revision" not in fields:
            fields |= {"as_of": self.api.highest, "change_id": str(rng.getrandbits(64))}
        for _ in self.api.tries(self.stopping):
            node = rng.choice(REPLICAS[self.hosts[caller]])
            reply, error = self.api.call(node, caller, method, **fields)
            if error in self.answers or self.api.stranded:
                break
        if method.endswith("Offer"):
            self.record.add(f"{self.subject}_call", method=method, sent=fields, error=error, offer=reply and plain(reply))
        return reply, error

    def fund(self, rng: Random, owner: str, instrument: str, amount: int) -> None:
        issuer = self.issuers[instrument]
        name = {"coordinator": issuer, "trade_id": f"funds-{rng.getrandbits(64)}", "settle_by": in_seconds(LONG_S)}
        legs, sides = self.api.wire_legs([Leg("issue", issuer, owner, instrument, amount, "", "")]), {issuer, owner}
        for side in sides:
            self.insist(rng, side, "Instruct", party=side, legs=legs, **name)
        self.insist(rng, issuer, "Coordinate", sides=sides, **name)

    def play(self, rng: Random, number: int) -> None:
        """The offers of one plot have a quantity of their own."""
        plot, (seller, buyer), quantity = PLOTS[number % len(PLOTS)], rng.sample(list(HOST), 2), 100 + number
        if plot == "in parts":
            quantity *= 10**9  # Far more than what other plots have left.
        price = 7 * quantity + 3
        terms = {"instrument": SECURITY, "quantity": quantity, "currency": CURRENCY, "settle_by": in_seconds(LONG_S)}
        terms |= {"settle_from": rng.choice([0, 0, in_seconds(1)]), "min_partial": quantity // 4 * (plot == "in parts")}
        sale = terms | {"party": seller, "counterparty": buyer, "direction": "DIRECTION_DELIVER", "cash_amount": price}
        purchase = terms | {"party": buyer, "counterparty": seller, "direction": "DIRECTION_RECEIVE", "tolerance": 2}
        purchase["cash_amount"] = price + (3 if plot == "too far apart" else rng.choice([-2, 0, 1]))
        sides = rng.sample([sale, purchase] * 2, 4) if plot == "twins" else rng.sample([sale, purchase], 2)
        offers = [side | {"reference": f"réf {number}/{index} <&>"} for index, side in enumerate(sides)]
        first, second = offers[:2]
        first["hold"] = plot in ("cancelled by both", "cancelled by one", "released")

        def call(method: str, offer: dict[str, Any], **more: object) -> Any:
            fields = offer if method == "MakeOffer" else {"party": offer["party"], "reference": offer["reference"]}
            return self.insist(rng, offer["party"], method, **fields, **more)

        def until(offer: dict[str, Any], field: str, after: int) -> None:
            """Waits until the offer is matched, or a part of it has settled. The rules judge one that never is."""
            for _ in range(240 * self.api.patience):
                reply = call("GetOffer", offer, min_offset=after)
                if not reply or plain(reply)[field] not in ("UNMATCHED", 0):
                    return
                time.sleep(0.5)

        self.fund(rng, buyer, CURRENCY, price * len(offers) // 2)
        self.fund(rng, seller, SECURITY, quantity // 3 if plot == "in parts" else quantity * len(offers) // 2)
        if plot == "cancelled in a race":
            call("MakeOffer", first)
            together(partial(call, "MakeOffer", second), partial(call, "CancelOffer", first))
        else:
            made = max(getattr(call("MakeOffer", offer), "offset", 0) for offer in offers)
        if plot == "in parts":
            until(first, "settled_quantity", made)
            self.fund(rng, seller, SECURITY, quantity - quantity // 3)
        elif first["hold"]:
            until(second, "state", made)
            call("CancelOffer", second)
            call("CancelOffer", first) if plot == "cancelled by both" else call("AmendOffer", first, hold="HOLD_OFF")
            if plot == "released":
                call("AmendOffer", second, hold="HOLD_OFF")
        if plot in ("twins", "released", "in parts"):
            self.must_settle += offers
        self.record.add("offer_plot", plot=plot, offers=offers)

    def close(self) -> None:
        """Gives the nodes time to settle what they can, and then reads again what was followed under faults."""
        if not self.followers:
            return
        deadline, rng = time.time() + 45 * self.api.patience, Random(0)
        for offer in self.must_settle:
            name = {"party": offer["party"], "reference": offer["reference"], "min_offset": self.api.highest}
            while time.time() < deadline:
                reply = self.insist(rng, offer["party"], "GetOffer", **name)
                if reply and reply.settled_quantity == reply.quantity:
                    break
                time.sleep(0.2)
        self.end = in_seconds(3)
        self.follow()
        deadline = time.time() + 60 * self.api.patience
        for follower in self.followers:
            follower.join(max(0, deadline - time.time()))

    def read_stream(self, party: str, node: str) -> None:
        after, changes, updates = 0, [], []
        while True:
            stream = self.api.open(node, party, "FollowUpdates", 30, party=party, after=after, offers=True)
            try:
                for batch in stream:
                    changes += [plain(it) for it in batch.offers if it.offset <= self.end]
                    updates += [self.api.update(it) for it in batch.updates if it.offset <= self.end]
                    if (after := batch.offset) >= self.end:
                        stream.cancel()
                        self.record.add(f"{self.subject}_stream", party=party, node=node, changes=changes, updates=updates)
                        return
            except grpc.RpcError:
                time.sleep(1)
