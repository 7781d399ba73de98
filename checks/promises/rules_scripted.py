"""The promises whose episodes, in scripted.py, know each right answer beforehand."""

from collections.abc import Iterator

from books import Books
from promises import expected, promise


def scripted(books, number):
    for step in (step for step in books.events["scripted"] if step["promise"] == number):
        yield step["got"] in step["expected"], (step["name"], "got", step["got"], "not", step["expected"])


@promise("I17", "An allegement comes, and each state short of a final one names what it waits for")
def open_states(books):
    yield from expected(books, "I17")


@promise("I18", "New funds go to the smallest amounts first, and to no more than they cover")
def smallest_first(books):
    yield from expected(books, "I18")


@promise("I44", "Within a priority the oldest that the funds cover goes first, and one that is passed over keeps its place")
def oldest_first(books: Books) -> Iterator[tuple]:
    yield from expected(books, "I44")


@promise("E4", "The limits on sides and mandates hold, other sides conflict, and HTTP is as strict as described")
def edges(books):
    yield from scripted(books, "E4")


@promise("G4", "Governance needs this ledger's key, and a replica that lags denies no new name")
def governed(books):
    yield from scripted(books, "G4")


@promise("M3", "`status` exits with 0 if all is well, 1 if an operator is needed, and 3 if no trade can settle")
def status(books):
    yield from expected(books, "M3")
