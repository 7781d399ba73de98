"""The promises about deadlines that are changed or over, and about refusals of calls that gave none."""

from collections import defaultdict
from collections.abc import Iterator

from books import Books
from promises import promise
from world import FINAL_STATES

TOLD_WITHIN_US = 30_000_000  # This check's own. docs/integrate/instructions.md says "within a few seconds".


def repeated_calls(books: Books) -> dict[tuple[str, str, str], list[dict]]:
    """The calls of each (id, party, method) among the deals in which somebody gives two times."""
    found = defaultdict(list)
    for call in books.events["deal_call"]:
        if books.deals[call["key"]]["plot"] == "another time" and not call["again"]:
            found[call["key"], call["party"], call["method"]].append(call)
    return found


def dead_trades(books: Books) -> Iterator[tuple[dict, list[dict]]]:
    """The last change of each side that ran out of time, with all the changes of its counterparty."""
    for key, deal in books.deals.items():
        if deal["plot"] == "dead":
            leg = deal["terms"][0][0]
            hasty, patient = (books.lives.get((key, side)) for side in (leg.sender, leg.receiver))
            if hasty and patient and max(hasty[-1]["offset"], patient[0]["offset"]) < books.end - TOLD_WITHIN_US:
                yield hasty[-1], patient


def timeless_answers(books: Books) -> dict[str, list[dict]]:
    found = defaultdict(list)
    for answer in books.events["timeless"]:
        found[answer["id"]].append(answer)
    return found


@promise("I30", "A repeat with another deadline is refused with the time that stands, and that time binds", wide=True)
def one_deadline(books: Books) -> Iterator[tuple]:
    for (key, party, _), calls in repeated_calls(books).items():
        conflicts = [call for call in calls if call["error"] == "ID_CONFLICT"]
        stands = {time for call in calls if call["status"] == "PENDING" for time in call["when"].values()}
        stands |= {call["standing"] for call in conflicts}
        given = {time for call in calls for time in call["when"].values()}
        yield len(stands) <= 1 and stands <= given, (key, party, "was told that these times stand:", stands, calls)
        for call in conflicts:
            yield call["standing"] not in call["when"].values(), ("a faithful repeat was refused:", call)
            if settled := books.settled(key):
                yield settled["requested_at"] <= call["standing"], ("settled after the time that stood:", call, settled)


@promise("I31", "When one side's time is over, the other's instruction ends too, long before its own time", wide=True)
def dead_trades_end(books: Books) -> Iterator[tuple]:
    for over, life in dead_trades(books):
        yield life[-1]["state"] in FINAL_STATES, (life[-1], "is the last change, though its counterparty had", over)


@promise("E10", "A call without an expiry that one twin has refused never commits by a copy at the other", wide=True)
def refusals_are_final(books: Books) -> Iterator[tuple]:
    for answers in timeless_answers(books).values():
        statuses = {answer["status"] for answer in answers}
        yield not {"REFUSED", "COMMITTED"} <= statuses, ("refused, and committed:", answers)
