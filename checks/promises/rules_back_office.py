"""The promises of the stream of all parties, of statements, of imports and of CSV files, each with its forgeries."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from books import Books
from forgeries import Forger
from promises import promise
from world import NEVER

# A sound file that is given again has no reason to get one of these.
BLAMING = ("INVALID_REQUEST", "ID_CONFLICT", "NO_MANDATE", "UNKNOWN_PARTY", "UNKNOWN_INSTRUMENT", "INTERNAL")


@promise("C16", "Offers, dated instructions and imports commit alike at sender, receiver and issuer", wide=True)
def alike_at_all_stakeholders(books: Books) -> Iterator[tuple]:
    shown = {
        own["party"]: Counter((key, offset, *leg) for key, offset, legs in own["commits"] for leg in legs)
        for own in books.events["own_stream"]
    }
    for party, legs in shown.items():
        for leg, times in legs.items():
            *_, sender, receiver, instrument, _ = leg
            owners = {account.split("/")[0] for account in (sender, receiver)}
            for other in (owners | {books.events["issuers"][0]["of"][instrument]}) - {party}:
                yield shown[other][leg] == times, (party, "and", other, "differ about", leg)


@promise("R11", "The stream of all parties has exactly what each party's own has, in JSON too", wide=True)
def equals_the_own_streams(books: Books) -> Iterator[tuple]:
    told, reached = defaultdict(list), Counter()
    for batch in books.events["all_batch"]:
        offsets = [offset for _, news in batch["news"] for _, offset, _ in news]
        is_within = all(batch["after"] < offset <= batch["offset"] for offset in offsets)
        yield batch["after"] <= batch["offset"] and is_within, ("news outside its batch:", batch)
        reached[batch["member"]] = batch["offset"]
        for party, news in batch["news"]:
            told[batch["member"], party] += news
    for own in books.events["own_stream"]:
        name, end = (own["member"], own["party"]), own["end"]
        yield min(own["reached"], reached[own["member"]]) >= end, (name, "has a stream that never reached the end")
        shared, alone = (
            sorted((tuple(it) for it in news if it[1] <= end), key=lambda it: it[0])
            for news in (told.pop(name, []), own["news"])
        )
        yield shared == alone, (name, len(shared), "against", len(alone), sorted(set(shared) ^ set(alone))[:4])
    yield not told, ("a stream had news of parties that its member does not host:", list(told))


def _entries(party: str, updates: list[dict], status: str) -> Iterator[tuple]:
    """Each debit and credit of the party in the updates that have this status."""
    for update in (update for update in updates if update["status"] == status):
        for leg in update["legs"]:
            if leg.sender == party and leg.kind != "issue":
                yield update["key"], update["offset"], leg.instrument, -leg.amount, leg.receiver, leg.memo
            if leg.receiver == party and leg.kind != "redeem":
                yield update["key"], update["offset"], leg.instrument, leg.amount, leg.sender, leg.memo


def _printed(rows: list[dict]) -> Counter:
    fields = ("offset", "instrument", "amount", "counterparty", "memo")
    return Counter((f"{row['submitter']}/{row['trade_id']}", *map(row.get, fields)) for row in rows)


def _deadline(books: Books, party: str, update: dict) -> int:
    """An instruction that ran out of time while its attempt was in flight is a fail of the day of its deadline."""
    trade = books.trades.get(update["key"], {})
    has_instructed = any(change["state"] == "FAILED" for change in books.lives.get((update["key"], party), ()))
    return trade["expires_at"] if trade.get("way") == "instructed" and has_instructed else NEVER


@promise("R12", "A statement has its day's balances, every movement and every abort", wide=True)
def statements_add_up(books: Books) -> Iterator[tuple]:
    days = [day for calendar in books.events["calendar"] for day in calendar["days"]]
    ends = [0] + [day["closes_at"] - 1 for day in days]
    spans = {day["date"]: ends[number : number + 2] for number, day in enumerate(days)}
    differed = {entry["key"]: entry for entry in books.events["differed"]}
    ended_at = {
        (batch["party"], change["key"], change["state"]): change["offset"]
        for batch in books.events["batch"]
        for change in batch["changes"]
        if change["state"] in ("CANCELLED", "EXPIRED")
    }
    overdue = {party: [u for u in own if _deadline(books, party, u) < u["offset"]] for party, own in books.history.items()}
    for it in books.events["statement"]:
        party, name, (first, last) = it["party"], (it["party"], it["date"]), spans[it["date"]]
        opening, closing = it["opening_offset"], it["closing_offset"]
        is_the_day = first in (0, opening) and (closing == last if it["final"] else closing <= last)
        yield is_the_day, (name, "covers", opening, closing, "and not", first, last)
        for section, offset in (("opening", opening), ("closing", closing)):
            wanted = Counter()
            for _, _, instrument, amount, *_ in _entries(party, books.history_between(party, 0, offset), "COMMITTED"):
                wanted[instrument] += amount
            shown = Counter({row["instrument"]: row["amount"] for row in it[section]})
            yield shown == wanted, (name, section, shown, "and not", wanted)
        updates = books.history_between(party, opening, closing)
        shown, wanted = _printed(it["movements"]), Counter(_entries(party, updates, "COMMITTED"))
        yield shown == wanted, (name, "adds", shown - wanted, "and lacks", wanted - shown)
        fails = _printed(it["fails"])
        for update in (update for update in updates + overdue[party] if update["status"] == "ABORTED"):
            key, deadline = update["key"], _deadline(books, party, update)
            if update["offset"] > closing and not (it["final"] and opening < deadline <= closing + 1):
                continue
            if update["offset"] <= closing and opening and deadline <= opening + 1:
                yield not any(row[0] == key for row in fails), (name, "lists the fail of an earlier day", update)
                continue
            update = update | {"offset": min(update["offset"], closing)}
            versions = [update]
            if ended_at.get((party, key, "CANCELLED"), NEVER) <= closing:
                continue  # An instruction that was cancelled before the close is no fail, whenever its attempt aborted.
            if ended_at.get((party, key, "EXPIRED"), NEVER) < update["offset"]:
                continue  # The party's instruction had ended otherwise, so this abort is not its fail.
            if odd := differed.get(key):  # The statement may have the legs as this party instructed them.
                versions.append(update | {"legs": odd["legs"] if odd["party"] == party else books.trades[key]["terms"][0]})
            is_listed = any(Counter(_entries(party, [version], "ABORTED")) <= fails for version in versions)
            if not odd and update["code"] == "INSTRUCTION_MISMATCH":  # The update may have other legs than it gave.
                is_listed |= any(row[:2] == (key, update["offset"]) for row in fails)
            yield is_listed, (name, "lacks the fail", update, "and has", [row for row in fails if row[0] == key])
        settled = {row[0] for row in fails} & {row[0] for row in wanted}
        yield not settled, (name, "lists as fails what settled that day:", settled)


@promise("G15", "A file of names is added whole at every replica, can be repeated, and adds nothing if a row is wrong", wide=True)
def files_are_added(books: Books) -> Iterator[tuple]:
    for it in books.events["csv_added"]:
        yield all(it["offsets"]) and it["shown"] == it["wanted"], (it,)


@promise("G16", "An import issues each position exactly once, however it is cut short, sorted and repeated", wide=True)
def imports_add_up(books: Books) -> Iterator[tuple]:
    for it in books.events["imported"]:
        yield it["shown"] == it["wanted"], (it["party"], "at", it["node"], "has", it["shown"], "and not", it["wanted"])
    for it in books.events["import_runs"]:
        yield all(it["steps"]), (it["issuer"], it["steps"], it["errors"][-1:])
        blamed = [error for error in it["errors"] if error["code"] in BLAMING]
        yield not blamed, (it["issuer"], "had a sound file refused:", blamed[:2])


def _news(f: Forger, as_json: bool) -> dict:
    return f.first("all_batch", lambda batch: batch["news"] and batch["json"] == as_json)


def _drop_first(f: Forger, event: str, field: str) -> None:
    entry = f.first(event, lambda entry: entry[field])
    f.set(entry, **{field: entry[field][1:]})


FORGERIES = {
    "C16": lambda f: f.set(f.first("own_stream", lambda own: own["party"] == "desk-a"), commits=[]),
    "R11": lambda f: f.set(_news(f, False), news=[]),
    "R11 twice, in JSON": lambda f: f.set(_news(f, True), news=_news(f, True)["news"] * 2),
    "R12": lambda f: _drop_first(f, "statement", "movements"),
    "R12 balance": lambda f: _drop_first(f, "statement", "closing"),
    "R12 fails": lambda f: [f.set(it, fails=[]) for it in f.books.events["statement"]],
    "G15": lambda f: f.set(f.first("csv_added"), shown=f.first("csv_added")["wanted"] | {"orphan": 0}),
    "G16": lambda f: _drop_first(f, "imported", "shown"),
}
