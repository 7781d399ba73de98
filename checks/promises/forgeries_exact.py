"""Forgeries of the record for rules_exactness.py and rules_repeats.py. Each is a wrong answer that a node could give."""

from collections.abc import Callable

from forgeries import Forger
from rules_repeats import dead_trades, timeless_answers


def _every(event: str, test: Callable[[dict], object], **changes: object) -> Callable[[Forger], None]:
    def forge(f: Forger) -> None:
        for entry in filter(test, f.books.events[event]):
            f.set(entry, **changes)

    return forge


def _taken(flaw: str) -> Callable[[Forger], None]:
    return _every("spelt", lambda call: (call["flaw"], call["error"]) == (flaw, "INVALID_REQUEST"), error=None)


def _rounded(f: Forger) -> None:
    call = f.first("spelt", lambda call: call["status"] == "COMMITTED" and call["meant"] > 2**53)
    f.set(call, amounts=[int(float(amount)) for amount in call["amounts"]])


def _waits_on(f: Forger) -> None:
    f.set(next(life[-1] for _, life in dead_trades(f.books) if life[-1]["state"] == "EXPIRED"), state="UNMATCHED")


def _contradicted(f: Forger, said: str, then: str) -> None:
    found = timeless_answers(f.books).values()
    f.set(next(answers[-1] for answers in found if any(a["status"] == said for a in answers[:-1])), status=then)


EXACT_FORGERIES = {
    "I30": _every("deal_call", lambda call: call["standing"], error=None, status="PENDING"),
    "I30 unnamed": _every("deal_call", lambda call: call["standing"], standing=0),
    "I31": _waits_on,
    "E10": lambda f: _contradicted(f, "REFUSED", "COMMITTED"),
    # This one needs a commit, or the run has not shown that the refused trades could have settled.
    "E10 could settle": lambda f: _contradicted(f, "COMMITTED", "REFUSED"),
    "J3": _rounded,
    "J3 fraction": _taken("a fraction"),
    "J3 key": _taken("a repeated key"),
    "R8": _every("register", lambda read: read["got"] == "NOT_ISSUER", got="OK"),
    "R9": _every("reconciled", lambda listing: listing["accounts"], accounts=[]),
}
