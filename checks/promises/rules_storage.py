"""The promises about storage that is slow, absent or different. Each episode in storage.py says what it expects."""

from promises import promise


def _expected(books, number):
    for entry in books.events["expected"]:
        if entry["promise"] == number:
            yield entry["took"] is not None, (entry["episode"], "- it never held that", entry["what"], entry["health"])


@promise("S1", "A wiped replica catches up beside its twin, though its restore outlasts the log's retention")
def slow_restore(books):
    yield from _expected(books, "S1")


@promise("S2", "An object store that is not mounted, another ledger's or an old copy raises alarms, and is not harmed")
def wrong_store(books):
    yield from _expected(books, "S2")


@promise("S3", "Once a lost object store is replaced, backups and pruning go on, and a new member can start")
def replaced_store(books):
    yield from _expected(books, "S3")


@promise("S4", "Data of another version is refused by name, and left whole")
def other_version(books):
    yield from _expected(books, "S4")
