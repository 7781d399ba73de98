"""The promises of docs/governance.md about suspensions and quorums, which a governance run tests."""

from collections import namedtuple

from promises import promise
from rules_scripted import scripted
from world import HOST, NEVER

Span = namedtuple("Span", "name first last")


def spans(books, surely):
    """When each name was surely suspended, or else when it may have been."""
    found, begins = {}, "offset" if surely else "earliest"
    for number, change in enumerate(books.events["suspension"]):
        if change["verb"] == "suspend":
            found[number] = Span(f"{change['kind']} {change['name']}", change[begins], NEVER)
        else:
            found[number - 1] = found[number - 1]._replace(last=change["earliest" if surely else "offset"])
    return list(found.values())


def touched(books, key, legs):
    """The names whose suspension stops this trade."""
    parties = {key.split("/")[0], *(party for leg in legs for party in (leg.sender, leg.receiver))}
    names = {f"party {party}" for party in parties} | {f"instrument {leg.instrument}" for leg in legs}
    return names | {f"member {HOST[party]}" for party in books.involved(key, legs)}


def _at(some, offset):
    return {span.name for span in some if span.first <= offset < span.last}


@promise("G5", "A suspension stops exactly the trades that are requested during it, and splits none")
def suspended(books):
    sure, possible = spans(books, True), spans(books, False)
    for key, (update, legs) in books.commits.items():
        stopped = touched(books, key, legs) & _at(sure, update["requested_at"])
        yield not stopped, ("committed in spite of the suspension of", stopped, update)
    for key, told in books.ends:
        if update := next((update for update in told.values() if update["code"] == "SUSPENDED"), None):
            names = set().union(*(touched(books, key, legs) for legs in books.trades[key]["terms"]))
            yield names & _at(possible, update["requested_at"]), ("nothing of it was suspended:", update)
            same = [other for other in told.values() if other["requested_at"] == update["requested_at"]]
            yield all((o["status"], o["offset"]) == ("ABORTED", update["offset"]) for o in same), ("split:", told)
    for read in books.events["suspended"]:
        yield _at(sure, read["offset"]) <= set(read["listed"]) <= _at(possible, read["offset"]), (read,)


@promise("G6", "One governor of a quorum can change nothing, and two can")
def quorum(books):
    yield from scripted(books, "G6")
