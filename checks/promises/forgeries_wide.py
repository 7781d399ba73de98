"""One forgery of the record for each rule of a wide run. See forgeries.py."""

from collections import Counter

from rules_contention import leaves_an_earlier_one_short
from rules_instructions import only_waits
from sides import sides_of
from world import ISSUER, NEVER, Leg

FOREIGN_LEG = Leg("transfer", "party-gina", "party-broker", "CASH", 1, "", "")


def _retried(f):
    """The deals that settled at a later attempt. Without one, the run has not tested what needs them."""
    return (key for key, attempts in f.books.attempts.items() if len(attempts) > 1 and f.books.settled(key))


def _first_attempts(f, key):
    """What each party was told, at any time, of a deal's first attempt."""
    return [seen["attempts"][0] for seen in f.books.events["instruction"] if seen["key"] == key and seen["attempts"]]


def settles_twice(f):
    for attempt in _first_attempts(f, next(_retried(f))):
        f.set(attempt, status="COMMITTED")


def attempts_overlap(f):
    key = next(_retried(f))
    for attempt in _first_attempts(f, key):
        f.set(attempt, offset=f.books.settled(key)["requested_at"] + 1)


def issuer_sees_the_attempt(f):
    issuer = ISSUER["FUND"]
    key = next(key for key in _retried(f) if issuer in f.books.shown[key] and (key, issuer) not in f.books.lives)
    batch = f.first("batch", lambda batch: batch["party"] == issuer)
    f.set(batch, updates=[*batch["updates"], f.books.shown[key][issuer] | {"status": "ABORTED", "code": "POSTPONED"}])


def _postponed(seen):
    """As a side that pays nothing sees it."""
    pays = any(leg.sender == seen["party"] for leg in seen["legs"])
    return seen["legs"] and not pays and seen["attempts"] and seen["attempts"][0]["code"] == "POSTPONED"


def needlessly_postponed(f):
    """One attempt that paid, with enough for all else that was in flight or ahead of it, now followed one that was postponed just before."""
    books, ends = f.books, [(key, next(iter(told.values()))) for key, told in f.books.ends]

    def debits(key):
        return [leg for legs in books.trades[key]["terms"] for leg in legs if leg.kind != "issue"]

    def covered(seen):
        if not (_settled(seen) and seen["settle_by"] and seen["attempts"] and debits(seen["key"])):
            return False
        asked, due = seen["attempts"][-1]["requested_at"], Counter()
        for key in (key for key, end in ends if end["requested_at"] <= asked <= end["offset"] + 1):
            for leg in debits(key):
                due[leg.sender, leg.instrument, False] += leg.amount
        own = {(leg.sender, leg.instrument, False) for leg in debits(seen["key"])}
        is_covered = all(min(books.balances_between(holding, asked - 2, asked)) >= due[holding] for holding in own)
        return is_covered and not leaves_an_earlier_one_short(books, seen["key"], asked - 1, asked - 1)

    seen = f.first("instruction", covered)
    *earlier, last = seen["attempts"]
    moment = dict.fromkeys(("requested_at", "offset"), last["requested_at"] - 1)
    f.set(seen, attempts=[*earlier, last | moment | {"status": "ABORTED", "code": "POSTPONED"}, last])


def given_again(f, **changes):
    """One call that was told that its instruction had expired is now told that it is pending."""
    expired = {}
    for seen in (seen for seen in f.books.events["instruction"] if seen["state"] == "EXPIRED"):
        expired[seen["key"], seen["party"]] = min(seen["offset"], expired.get((seen["key"], seen["party"]), NEVER))

    def refused(call):
        told = (call["method"], call["status"]) == ("Instruct", "REFUSED")
        return told and call["offset"] >= expired.get((call["key"], call["party"]), NEVER)

    f.set(f.first("deal_call", refused), status="PENDING", **changes)


def _pushed(f, test):
    return f.first("batch", lambda batch: batch["stream"] == "live" and test(batch["changes"]))


def change_skipped(f):
    batch = f.first("batch", lambda b: b["changes"] and b["stream"] != f.books.furthest(b["party"])[0]["stream"])
    f.set(batch, changes=batch["changes"][1:])


def changes_swapped(f):
    batch = _pushed(f, lambda changes: len({change["offset"] for change in changes}) > 1)
    f.set(batch, changes=batch["changes"][::-1])


def end_never_pushed(f):
    f.set(next(life[-1] for life in f.books.lives.values() if life[-1]["state"] == "SETTLED"), state="IN_FLIGHT")


def _postponed_side(f):
    """I15 judges only the sides of ids under which every request was an attempt."""

    def judged(seen):
        return seen["party"] in sides_of(f.books.trades[seen["key"]]["terms"][0]) and only_waits(f.books, seen["key"])

    return f.first("instruction", lambda seen: _postponed(seen) and judged(seen))


def pushed_anothers_funds(f):
    seen = _postponed_side(f)
    f.set(f.books.lives[seen["key"], seen["party"]][0], waiting_for=[("SIDE", seen["legs"][0].sender, "", "")])


def submitted_in_spite_of_a_claim(f):
    seen = f.first("instruction", lambda seen: _settled(seen) and seen["settle_by"])
    f.set(f.books.events["deal_receipt"][-1], key=seen["key"], instructed=False)  # An id's last receipt counts.


def taken_after_a_claim(f):
    for call in f.books.events["deal_call"]:
        if call["error"] == "ID_CONFLICT":
            f.set(call, error=None, status="PENDING", offset=0)


def cancelled_though_settled(f):
    f.set(f.first("cancel", lambda c: c["error"] == "TOO_LATE" and f.books.settled(c["key"])), error=None)


def settles_late(f):
    key = next(_retried(f))
    for call in f.books.events["deal_call"]:
        if call["key"] == key and call["method"] == "Instruct":
            f.set(call, when={"settle_by": f.books.commits[key][0]["requested_at"] - 1})


def forgotten(f):
    """The last that were left alone and settled now never did."""
    keys = [key for key in f.books.commits if f.books.trades[key].get("plot") == "left alone"]
    for key in keys[-20:]:
        f.abort(key, "TIMED_OUT")


def claim_forgotten(f):
    claim = f.first("instruction", lambda seen: seen["settle_by"])
    f.set(f.first("unknown_instruction"), key=claim["key"], party=claim["party"], at_least=claim["offset"])


def overloaded_in_a_calm(f):
    """An instruction that expired is now said to have failed for overload, on a ledger that never stopped a call."""
    f.set(
        next(life[-1] for life in f.books.lives.values() if life[-1]["state"] == "EXPIRED"),
        code="OVERLOADED_UNTIL_DEADLINE",
    )
    answers = [answer for answer in f.books.events["answer"] if answer["error"] != "OVERLOADED"]
    f.set(f.books.events, error=[], problem=[], page=[], fault=[], starved=[], answer=answers)


def vouched_after_a_rotation(f):
    """A node lost its disk after every rotation, and then needed an operator."""
    loss = {"what": "kill, empty disk", "nodes": ["alpha"], "began": NEVER, "at": NEVER}
    wait = {"node": "alpha", "began": NEVER, "at": NEVER + 1}
    f.set(f.books.events, fault=[*f.books.events["fault"], loss], vouched=[*f.books.events["vouched"], wait])


def _settled(seen):
    return seen["state"] == "SETTLED" and seen["legs"]


def _all(f, event, was, **changes):
    for entry in f.books.events[event]:
        if entry["status"] == was:
            f.set(entry, **changes)


WIDE_FORGERIES = {
    "I1": settles_twice,
    "I1 overlap": attempts_overlap,
    "I2": cancelled_though_settled,
    "I3": lambda f: f.set(f.first("instruction", _settled), state="EXPIRED"),
    "I4": settles_late,
    "I5": forgotten,
    "I6": lambda f: f.set(f.first("instruction", _settled), state="PENDING"),
    "I7": lambda f: f.set(a := f.first("allegement", lambda a: a["legs"]), legs=[*a["legs"], FOREIGN_LEG]),
    "I6 attempt": lambda f: f.set(f.first("instruction", _postponed), offset=1),
    "I8": submitted_in_spite_of_a_claim,
    "I8 taken": taken_after_a_claim,
    "I8 forgotten": claim_forgotten,
    "I9": given_again,
    "I9 waited": lambda f: given_again(f, method="Coordinate", when={"expires_at": NEVER}, wait=True),
    "I10": lambda f: _all(f, "deal_status", "COMMITTED", status="REFUSED"),
    "I10 open": lambda f: _all(f, "deal_status", "PENDING", status="REFUSED"),
    "I10 issuer": lambda f: _all(f, "deal_status", "UNKNOWN", status="PENDING"),
    "I11": lambda f: [f.set(cancel, error="UNKNOWN_INSTRUCTION") for cancel in f.books.events["cancel"]],
    "I12": issuer_sees_the_attempt,
    "I13": change_skipped,
    "I13 order": changes_swapped,
    "I14": end_never_pushed,
    "I15": lambda f: f.set(_postponed_side(f)["attempts"][0], code="INSUFFICIENT_FUNDS"),
    "I15 pushed": pushed_anothers_funds,
    "I16": needlessly_postponed,
    "I19": overloaded_in_a_calm,
    "G10": vouched_after_a_rotation,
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
