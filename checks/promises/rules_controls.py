"""The promises of settlement dates, the calendar, holds, new deadlines and priorities, each with its forgeries."""

from collections.abc import Callable, Iterator

from books import Books
from forgeries import Forger
from promises import promise


def _ends(books: Books, field: str) -> Iterator[tuple[dict, dict]]:
    """Each plot that has set this field, with how its instruction ended at each replica."""
    plots = {plot["id"]: plot for plot in books.events["controlled"] if plot.get(field)}
    return ((plots[end["id"]], end) for end in books.events["controlled_end"] if end["id"] in plots)


@promise("I40", "Nothing settles before its date, on hold, or after a deadline that was confirmed", wide=True)
def within_its_times(books: Books) -> Iterator[tuple]:
    for plot, end in _ends(books, "not_before"):
        yield not end["requested_at"] or plot["not_before"] <= end["requested_at"], ("too early:", plot, end)
    for plot, end in _ends(books, "not_after"):
        yield not end["requested_at"] or end["requested_at"] <= plot["not_after"], ("too late:", plot, end)


@promise("I41", "A dated cash leg settles only between a day's opening and its cut-off", wide=True)
def within_business_hours(books: Books) -> Iterator[tuple]:
    hours = [range(day["opens_at"], day["cash_cut_off"]) for it in books.events["calendar"] for day in it["days"]]
    for plot, end in _ends(books, "not_before"):
        if plot["plot"] == "dated" and end["requested_at"]:
            yield any(end["requested_at"] in span for span in hours), ("the calendar was closed:", plot, end)


@promise("I42", "What is funded, due and released settles, also after a deadline that all have extended", wide=True)
def nothing_is_left_waiting(books: Books) -> Iterator[tuple]:
    for plot, end in _ends(books, "must_settle"):
        yield end["state"] == "SETTLED", (plot, end)


@promise("I43", "No lower priority takes the funds that a matched high one is collecting", wide=True)
def high_goes_first(books: Books) -> Iterator[tuple]:
    requested_at = {end["id"]: end["requested_at"] for end in books.events["controlled_end"]}
    for plot, end in _ends(books, "follows"):
        if end["requested_at"]:
            yield (requested_at[plot["follows"]] or 2**63) < end["requested_at"], (plot, end)


def _ending(name: str, field: str, **changes: object) -> Callable[[Forger], None]:
    return lambda f: f.set(next(end for plot, end in _ends(f.books, field) if plot["plot"] == name), **changes)


FORGERIES = {
    "I40": _ending("dated", "not_before", requested_at=1),
    "I40 hold": _ending("held", "not_before", requested_at=1),
    "I40 deadline": _ending("shortened", "not_after", requested_at=2**62),
    "I41": _ending("dated", "not_before", requested_at=1),
    "I42": _ending("held", "must_settle", state="PENDING"),
    "I42 extended": _ending("extended", "must_settle", state="EXPIRED"),
    "I43": _ending("ranked", "follows", requested_at=1),
}
