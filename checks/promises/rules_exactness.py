"""The promises that JSON is read exactly, and that no empty answer stands for "you cannot know"."""

from collections.abc import Iterator

from books import Books
from promises import promise
from rules_operation import documented_errors
from world import ISSUER, TRADERS


@promise("J3", "A number in JSON is read exactly. A fraction and a repeated key are refused", wide=True)
def read_exactly(books: Books) -> Iterator[tuple]:
    retryable = {code for code, (retry, _) in documented_errors().items() if retry}
    for call in books.events["spelt"]:
        error = call["error"]
        if error and (error in retryable or error.startswith("grpc:")):
            continue
        if call["flaw"]:
            yield error == "INVALID_REQUEST", (call["flaw"], "was not refused:", call)
        else:
            exact = call["status"] != "COMMITTED" or call["amounts"] == [call["meant"]] * 2
            yield not error and exact, ("a whole number was refused or changed:", call)


@promise("R8", "Only an instrument's issuer is given its register, and any other party is told NOT_ISSUER", wide=True)
def registers(books: Books) -> Iterator[tuple]:
    for read in books.events["register"]:
        if read["got"] in ("OK", "NOT_ISSUER"):
            yield (read["got"] == "OK") == (ISSUER[read["instrument"]] == read["party"]), (read,)


@promise("R9", "A reconciliation lists every holding, also those that have not been compared", wide=True)
def every_holding_is_listed(books: Books) -> Iterator[tuple]:
    for listing in books.events["reconciled"]:
        own = [(owner, name) for owner in TRADERS for name in ISSUER if listing["party"] in (owner, ISSUER[name])]
        for account in own:
            if min(books.balances_between((*account, False), *listing["span"])) > 0:
                yield list(account) in listing["accounts"], (account, "is missing from", listing)
