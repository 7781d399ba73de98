"""The promises about the changes of instructions that a stream pushes, and about what a wait gives away."""

import bisect
import re
from itertools import pairwise, zip_longest

from promises import promise
from rules_instructions import only_waits
from sides import sides_of
from world import FINAL_STATES, ISSUER, PARTIES

NAMES = re.compile("|".join([*PARTIES, *ISSUER]))
FOR_WANT_OF_FUNDS = ("INSUFFICIENT_FUNDS", "CONTENDED", "UNKNOWN_LOT")


@promise("I13", "Changes come in offset order, are the same at every replica, and resume without a gap", wide=True)
def in_order(books):
    for batch in books.events["batch"]:
        offsets = [change["offset"] for change in batch["changes"]]
        held = offsets == sorted(offsets) and all(batch["after"] < offset <= batch["offset"] for offset in offsets)
        yield held, (batch["party"], batch["node"], "pushed", offsets, "between", batch["after"], batch["offset"])
        changes = books.changes[batch["party"]]
        start, stop = (bisect.bisect_right(changes, batch[e], key=lambda c: c["offset"]) for e in ("after", "offset"))
        odd = [(one, other) for one, other in zip_longest(batch["changes"], changes[start:stop]) if one != other]
        yield not odd, (batch["party"], batch["stream"], batch["node"], "differs from another stream:", odd[:1])


def _times(books, key):
    """Every time that anybody gave under the id."""
    calls = (call for party in PARTIES for call in books.calls[key, party])
    return {books.trades[key]["expires_at"], *(time for call in calls for time in call["when"].values())}


@promise(
    "I14", "Every change of a party's own instructions is pushed, up to the final one, and each is true", wide=True
)
def true_changes(books):
    for (key, party), life in books.lives.items():
        last, settled = life[-1], books.settled(key)
        own = party in (key.split("/")[0], *sides_of(books.trades[key]["terms"][0]))
        yield own, (party, "is neither a side nor the coordinator, but was pushed", life)
        for change in life:
            held = change["state"] != "ALLEGED" and all(kind != "NODE" for kind, *_ in change["waiting_for"])
            yield held and bool(change["code"]) == (change["state"] == "FAILED"), (party, change)
        for before, after in pairwise(life):
            yield before["state"] not in FINAL_STATES, (party, "was pushed", after, "after", before)
        yield (last["state"] == "SETTLED") == bool(settled), (party, "was last pushed", last, "but", settled)
        if last["state"] == "SETTLED" and settled:
            yield last["offset"] == settled["offset"] or len(life) == 1, (party, last, "but", settled)
        elif last["state"] == "EXPIRED":
            aborts = {attempt["offset"] for told in books.attempts.get(key, {}).values() for attempt in told.values()}
            times = _times(books, key)
            # Its node may be told, before the party's own time, that another party has run out of time.
            ends = [books.lives[key, other][-1] for other in PARTIES if (key, other) in books.lives]
            follows = any(end["state"] in FINAL_STATES and end["offset"] < last["offset"] for end in ends)
            own = [time for call in books.calls[key, party] for time in call["when"].values()]
            was_told = follows and min(times) < last["offset"] < max(own, default=0)
            yield last["offset"] in times | aborts or was_told, (party, last, "but the times were", times)
        elif books.held_back(key, party):
            yield last["offset"] >= min(_times(books, key)), (party, last, "but the times were", _times(books, key))
        elif last["state"] not in FINAL_STATES:
            time = max(_times(books, key) - {2**63}, default=0)
            yield time > books.end - 2 * books.timeout_at(time), (party, "was pushed nothing after", last)
    reach = {party: books.furthest(party)[-1]["offset"] for party in PARTIES}
    for seen in (seen for seen in books.events["instruction"] if seen["offset"] <= reach[seen["party"]]):
        pushed = books.state_at(seen["key"], seen["party"], seen["offset"])
        yield (pushed or "ALLEGED") == seen["state"], (seen, "but the last change by then was", pushed)
    for call in books.events["deal_call"] + books.events["answer"]:
        if (call["method"], call["status"]) == ("Instruct", "PENDING") and call["key"] in books.deals:
            held = (call["key"], call["party"]) in books.lives or books.outcome(call["key"])
            yield held, ("confirmed, but never pushed:", call)


@promise("I15", "While an instruction waits, no counterparty is told that another is short", wide=True)
def short_in_private(books):
    shown = [(seen["party"], seen) for seen in books.events["instruction"]]
    for party, seen in shown + [(party, change) for party, changes in books.changes.items() for change in changes]:
        legs = books.trades[seen["key"]]["terms"][0]
        sends = {leg.instrument for leg in legs if leg.sender == party and leg.kind != "issue"}
        for kind, who, instrument, text in seen["waiting_for"]:
            if kind == "FUNDS":
                held = who in ("", party) and instrument in sends
            elif kind == "SUSPENDED":
                held = instrument in ("", *(leg.instrument for leg in legs if party in (leg.sender, leg.receiver)))
            elif kind == "SIDE":
                held = not instrument and party not in sides_of(legs)
            else:
                held = not instrument and not (kind in ("OTHERS", "NEXT_ATTEMPT") and (who or NAMES.search(text)))
            yield held, (party, "was told", seen, "of", legs)
        for attempt in seen.get("attempts", ()) if only_waits(books, seen["key"]) else ():
            held = attempt["code"] not in FOR_WANT_OF_FUNDS
            yield held and not (attempt["code"] == "POSTPONED" and NAMES.search(attempt["message"])), (party, seen)
