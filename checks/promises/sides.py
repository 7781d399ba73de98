"""What each side says that the whole trade is, and the ways in which a coordinator or a side can muddle it."""

from world import TRADERS

MUDDLES = [
    "the coordinator named one group of two",
    "its groups share no leg, and nobody named the sides",
    "one side gave another secret",
    "one side left a party out of its list",
    "the coordinator added a group that the sides had not named",
]


def sides_of(legs):
    return sorted({party for leg in legs for party in (leg.sender, leg.receiver)})


def _is_one_group(legs):
    group = {legs[0].sender}
    for _ in legs:
        group |= {party for leg in legs if {leg.sender, leg.receiver} & group for party in (leg.sender, leg.receiver)}
    return group == set(sides_of(legs))


def _all_name(rng, sides, secret):
    return {party: [rng.sample(sides, len(sides)), secret] for party in sides}


def intent(rng, legs, secret):
    """For a trade's record. Groups that share no leg must name the sides, and other trades sometimes do."""
    if _is_one_group(legs) and rng.random() < 0.6:
        return {}
    return {"named": _all_name(rng, sides_of(legs), rng.choice(["", secret]))}


def muddled(trading, rng, muddle, secret):
    """Returns the legs of a delivery against payment whose two groups share no leg, and fields for its record."""
    payer, payee, seller, buyer = everybody = rng.sample(TRADERS, 4)
    legs = [trading.leg(rng, payer, payee, "CASH", rng.randint(1, 90)), trading.leg(rng, seller, buyer, "BOND", 1)]
    named, coordinated = _all_name(rng, everybody, secret), everybody
    if muddle in (MUDDLES[0], "corrected"):
        coordinated = rng.choice([[payer, payee], [seller, buyer]])
    elif muddle == MUDDLES[1]:
        named = {}
    elif muddle == MUDDLES[2]:
        named[buyer][1] = secret.lower()
    elif muddle == MUDDLES[3]:
        named[buyer][0].remove(payer)
    else:
        named = _all_name(rng, [payer, payee], secret) | _all_name(rng, [seller, buyer], secret)
    return legs, {"muddle": muddle, "named": named, "coordinated": coordinated}


def naming(trade, party):
    """The fields of that party's `Instruct`."""
    sides, secret = trade.get("named", {}).get(party, [[], ""])
    return {"sides": sides, "sides_secret": secret}


def coordinated(trade):
    return trade.get("coordinated") or sides_of(trade["terms"][0])
