"""Trades that are made to meet: many on one contract, and several on one lot."""

import time

from trading import canary, together
from world import DECISION_TIMEOUT_US, HOST, ISSUER, TRADERS

# No other client moves these two parties' cash, or a lot of the fund.
SPENDER, BUYER = "party-funds", "party-bonds"
SELLER, PAUPER = "party-anna", "party-gina"
PAYMENTS, TRIES = 40, 6


def _outcome(trading, rng, submitter, legs, way="plain"):
    """Goes on under a new id, as docs/errors.md says, if a trade was too late. Any other outcome stands."""
    keys = []
    for _ in range(TRIES):
        trade = trading.declare(rng, submitter, way, [legs])
        keys.append(trade["key"])
        answer = trading.insist(lambda: trading.send(rng, trade), tries=100)
        if answer["status"] != "REFUSED" and (answer["update"] or {}).get("code") != "TIMED_OUT":
            break
        legs = [leg._replace(memo=canary(rng)) for leg in legs]
    return keys, answer


def _issue(trading, rng, owner, instrument, amount, lot=""):
    issuer = ISSUER[instrument]
    _, answer = _outcome(trading, rng, issuer, [trading.leg(rng, issuer, owner, instrument, amount, "issue", lot)])
    assert answer["status"] == "COMMITTED", f"the issue for a contest failed: {answer}"
    return answer["update"]["created"][0]


def spend_to_the_last_unit(trading, rng, meanwhile):
    """Issues one contract, and spends all of it in payments that are sent at once."""
    amounts, keys = [rng.randint(1, 50) for _ in range(PAYMENTS)], []
    _issue(trading, rng, SPENDER, "CASH", sum(amounts))

    def pay(amount):
        legs = [trading.leg(rng, SPENDER, rng.choice(TRADERS), "CASH", amount)]
        keys.extend(_outcome(trading, rng, SPENDER, legs, rng.choice(["plain"] * 7 + ["sealed"]))[0])

    together(meanwhile, *[lambda amount=amount: pay(amount) for amount in amounts])
    trading.record.add("spent", holding=[SPENDER, "CASH", False], keys=keys, payments=PAYMENTS)


def bid_behind_a_pauper(trading, rng, meanwhile):
    """The first bid for a new lot cannot pay. Three that can are sent as soon as the log has it.

    Returns whether the winner was sequenced while that bid was undecided, and none took long enough to be excused.
    """
    _issue(trading, rng, BUYER, "CASH", 10)
    lot = _issue(trading, rng, SELLER, "FUND", 5, f"C{rng.randrange(10**9)}")[-1]

    def bid(buyer, price):
        legs = [trading.leg(rng, SELLER, buyer, "FUND", 5, lot=lot), trading.leg(rng, buyer, SELLER, "CASH", price)]
        return trading.declare(rng, SELLER, "plain", [legs])

    poor, good = bid(PAUPER, 10**8), [bid(BUYER, price) for price in (1, 2, 3)]

    ends = {}

    def send(trade):
        ends[trade["key"]] = trading.insist(lambda: trading.send(rng, trade))["update"]

    def is_unknown():
        fields = {"party": SELLER, "submitter": SELLER, "trade_id": poor["key"].split("/")[1]}
        return trading.api.ask(poor["key"], None, HOST[SELLER], SELLER, "GetTrade", **fields)["status"] == "UNKNOWN"

    def outbid():
        while poor["key"] not in ends and is_unknown():
            time.sleep(0.005)
        together(*[lambda trade=trade: send(trade) for trade in good])

    together(meanwhile, lambda: (time.sleep(0.02), send(poor)), outbid)
    trading.record.add("auction", poor=poor["key"], good=[trade["key"] for trade in good])
    updates, first = list(filter(None, ends.values())), ends.get(poor["key"])
    if not first or any(u["offset"] - u["requested_at"] >= DECISION_TIMEOUT_US // 2 for u in updates):
        return False
    return any(u["status"] == "COMMITTED" and first["requested_at"] < u["requested_at"] < first["offset"] for u in updates)
