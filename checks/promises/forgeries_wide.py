"""One forgery of the record for each rule of a wide run. See forgeries.py."""

from world import Leg

FOREIGN_LEG = Leg("transfer", "party-gina", "party-broker", "CASH", 1, "", "")


def _settled_attempt(f, test=lambda key: True):
    return next(key for key in f.books.commits if "~" in key and test(key))


def settles_twice(f):
    """Needs a deal that settled at a later attempt, or the run has not tested this."""
    key = _settled_attempt(f, lambda key: not key.endswith("~1"))
    for update in f.books.shown[f.books.trades_of[key.split("~")[0]][0]["key"]].values():
        f.set(update, status="COMMITTED")


def cancelled_though_settled(f):
    f.set(f.first("cancel", lambda c: c["error"] == "TOO_LATE" and f.books.settled(c["key"])), error=None)


def settles_late(f):
    key = _settled_attempt(f)
    for call in f.books.events["deal_call"]:
        if call["key"] == key.split("~")[0] and call["method"] == "Instruct":
            f.set(call, when={"settle_by": f.books.commits[key][0]["requested_at"] - 1})


def forgotten(f):
    """The last that were left alone and settled now never did."""
    keys = [key for key in f.books.commits if f.books.trades[key].get("plot") == "left alone"]
    for key in keys[-20:]:
        f.abort(key, "TIMED_OUT")


def claim_forgotten(f):
    claim = f.first("instruction", lambda seen: seen["settle_by"])
    f.set(f.first("unknown_instruction"), key=claim["key"], party=claim["party"], at_least=claim["offset"])


def _settled(seen):
    return seen["state"] == "SETTLED" and seen["legs"]


def _lapsed_and_settled(f):
    return lambda seen: seen["state"] == "EXPIRED" and seen["expires_at"] and f.books.settled(seen["key"])


WIDE_FORGERIES = {
    "I1": settles_twice,
    "I2": cancelled_though_settled,
    "I3": lambda f: f.set(f.first("instruction", _settled), state="EXPIRED"),
    "I4": settles_late,
    "I5": forgotten,
    "I6": lambda f: f.set(f.first("instruction", _settled), state="PENDING"),
    "I7": lambda f: f.set(a := f.first("allegement", lambda a: a["legs"]), legs=[*a["legs"], FOREIGN_LEG]),
    "I3 timed": lambda f: f.set(f.first("instruction", _lapsed_and_settled(f)), settle_by=1),
    "I8": lambda f: f.set(f.first("instruction", lambda s: s["key"] in f.books.commits), settle_by=1),
    "I9": lambda f: [f.set(call, status="REFUSED") for call in f.books.events["deal_call"] if call["again"]],
    "I8 forgotten": claim_forgotten,
    "I10": lambda f: [f.set(asked, status="REFUSED") for asked in f.books.events["deal_status"]],
    "I11": lambda f: [f.set(cancel, error="UNKNOWN_INSTRUCTION") for cancel in f.books.events["cancel"]],
    "V1": lambda f: f.set(r := f.first("receipt"), legs=[*r["legs"], FOREIGN_LEG]),
    "V2": lambda f: f.set(f.first("verified", lambda v: v["change"] and v["exit"]), exit=0),
    "V3": lambda f: f.set(c := f.first("compared", lambda c: c["rows"]), rows=[[*c["rows"][0][:3], False]]),
    "G1": lambda f: f.set([r for r in f.books.events["registry"] if r["added"]][-1], added=[]),
    "G2": lambda f: f.set(s := f.first("in_flight"), confirmers=[*s["confirmers"], "a stranger"]),
    "J1": lambda f: f.set(f.first("problem", lambda p: p.get("http")), http=418),
    "J2": lambda f: f.set(p := f.first("newest", lambda p: len(p["updates"]) > 9), updates=p["updates"][::2]),
    "A5": lambda f: f.set(f.probe("provider", "UNAUTHENTICATED"), got="OK"),
    "A6": lambda f: f.set(f.probe("outstay", "UNAUTHENTICATED"), got="OK"),
    "M1": lambda f: f.set(f.first("page"), private=["party-anna"]),
    "M2": lambda f: f.set(f.first("halt", lambda h: h["episode"] == "both mediators killed"), health={}),
}
