"""The promises about counts of sequencers, upgrades, a throttled store, and the two offsets of `resume-log`.

The rules on commits and reads hold that nothing is lost or changed across these episodes.
"""

from collections.abc import Iterator
from functools import partial

from books import Books
from promises import expected, promise

BY_EPISODES = {
    "F18": "The sequencers survive as many deaths and lost disks as the table for their count says",
    "F20": "While as many of four or six sequencers are gone as may be, the others restart in turn, on any disk",
    "G14": "A ledger of three sequencers grows to four or six",
    "S21": "An object that the store will not hand over is named and waited for, and never taken for damaged",
    "S22": "A ledger of an earlier format opens in this build and is upgraded, and that format's clients keep working",
    "S23": "Until `govern upgrade`, the old build can be put back",
    "S24": "A member that upgrades late is silent meanwhile, and then catches up from its old disk or backup",
}
for number, words in BY_EPISODES.items():
    promise(number, words)(partial(expected, number=number))


@promise("I32", "A suspension is named as the obstacle, and the instruction settles after the restoration", wide=True)
def suspension_is_named(books: Books) -> Iterator[tuple]:
    yield from expected(books, "I32")


@promise("L13", "`resume-log` keeps the log at least through the offset that it proves, and goes on after both")
def two_offsets(books: Books) -> Iterator[tuple]:
    for loss in books.events["given_up"]:
        yield loss["after"] <= loss["through"] < loss["resumed"], (loss,)
