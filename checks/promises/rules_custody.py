"""The promises of accounts, freezes and events, each with its forgeries."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from functools import partial

from books import Books, movements
from forgeries import Forger
from promises import expected, promise
from rules_market import kept_secret, leak
from world import Leg

REGISTRAR, PAYMASTER, CURRENCY = "registrar", "paymaster", "CENT"


def _party(account: str) -> str:
    return account.split("/")[0]


def _sees(party: str, account: str, instrument: str) -> bool:
    return party in (_party(account), PAYMASTER if instrument == CURRENCY else REGISTRAR)


def _committed(stream: dict) -> list[dict]:
    return [update for update in stream["updates"] if update["status"] == "COMMITTED"]


def _commits(books: Books) -> list[dict]:
    """The registrar is a stakeholder of every leg. N201 holds all other streams to this one."""
    return next((_committed(it) for it in books.events["custody_stream"] if it["party"] == REGISTRAR), [])


def _positions(commits: list[dict], offset: int = 2**63) -> Counter:
    positions = Counter()
    for (account, instrument, _), change in movements(leg for it in commits if it["offset"] <= offset for leg in it["legs"]).items():
        positions[account, instrument] += change
    return +positions


def _payments(books: Books) -> dict[str, list[dict]]:
    payments = defaultdict(list)
    for update in _commits(books):
        payments[update.get("event_id")].append(update)
    return payments


def _events(books: Books) -> dict[str, dict]:
    listed = next((it["events"] for it in books.events["events_listed"] if it["party"] == REGISTRAR), None)
    return {event["event_id"]: event for event in listed or ()}


@promise("N201", "No account is funded by another, and owners, issuers and twins agree on each", wide=True)
def accounts_add_up(books: Books) -> Iterator[tuple]:
    commits, running = _commits(books), Counter()
    for update in commits:
        for holding, change in movements(update["legs"]).items():
            running[holding] += change
            yield running[holding] >= 0, (holding, "is overdrawn by", update)
    by_key = {update["key"]: update for update in commits}
    yield len(by_key) == len(commits), ("an id has committed twice",)
    for trade in books.events["custody_trade"]:
        update = by_key.get(trade["key"])
        may_commit = trade["status"] not in ("ABORTED", "REFUSED")
        yield (may_commit and update["legs"] == trade["legs"]) if update else trade["status"] != "COMMITTED", (trade, update)
    for stream in books.events["custody_stream"]:
        party, due = stream["party"], []
        for update in commits:
            legs = [it for it in update["legs"] if party == _party(it.sender) or _sees(party, it.receiver, it.instrument)]
            due += [(update["key"], update["offset"], legs)] if legs else []
        shown = [(it["key"], it["offset"], it["legs"]) for it in _committed(stream)]
        yield shown == due, (party, "at", stream["node"], "differs in", [it for it in shown + due if (it in shown) != (it in due)][:3])
    for read in books.events["custody_balances"]:
        due = sorted([*holding, amount] for holding, amount in _positions(commits).items() if _sees(read["party"], *holding))
        due = [row for row in due if (read["party"], row[1]) != (REGISTRAR, CURRENCY)]  # It has read as an issuer.
        yield sorted(read["rows"] or ()) == due, (read, "but the history has", due)


def _debits(update: dict, freeze: dict) -> bool:
    legs = (leg for leg in update["legs"] if freeze["instrument"] in (None, leg.instrument))
    return any(leg.sender == freeze["account"] for leg in legs)


@promise("N202", "Nothing debits a frozen account until whoever froze it opens it, having seen the freeze", wide=True)
def frozen_accounts(books: Books) -> Iterator[tuple]:
    commits = _commits(books)
    for freeze in books.events["account_frozen"]:
        yield bool(freeze["after"] and freeze["opened"]), ("a call was refused, or never answered:", freeze)
        during = [it for it in commits if (freeze["after"] or 2**63) < it["requested_at"] <= freeze["until"]]
        yield not (debits := [it for it in during if _debits(it, freeze)]), (freeze, "and yet", debits)


promise("N203", "An account's name reaches only its owner, the parties of its legs and their issuers", wide=True)(
    partial(kept_secret, number="N203")
)


@promise("N204", "A coupon pays each account once for its position at the record time, and never early", wide=True)
def coupons(books: Books) -> Iterator[tuple]:
    commits, payments = _commits(books), _payments(books)
    for event in (event for event in _events(books).values() if event["event_id"].startswith("coupon")):
        (numerator, denominator), made = event["rate"], payments[event["event_id"]]
        held = {} if event["cancelled"] else _positions(commits, event["record_at"])
        due = [(it, n * numerator // denominator) for (it, what), n in held.items() if what == event["instrument"]]
        due = sorted(Leg("transfer", REGISTRAR, account, CURRENCY, amount, "", "") for account, amount in due if amount)
        paid = sorted(leg._replace(memo="") for update in made for leg in update["legs"])
        yield paid == due and len(made) == len(due), (event, "differs in", set(paid) ^ set(due), len(paid), len(due))
        yield all(update["requested_at"] >= event["pay_from"] for update in made), (event, "was paid early")


@promise("N205", "An event is just what its issuer was told: a repeat is safe, and other terms conflict", wide=True)
def announcements(books: Books) -> Iterator[tuple]:
    events, taken = _events(books), set()
    for call in books.events["announced"]:
        terms, event = call["terms"], events.get(call["terms"]["event_id"])
        if call["is_rival"]:
            yield call["error"] == "ID_CONFLICT", (call,)
        elif call["error"]:
            yield not event and terms["event_id"] not in taken, (call, "and yet", event)
        else:
            taken.add(terms["event_id"])
            sent = {name: list(it.values()) if name == "rate" else it for name, it in terms.items() if name != "kind"}
            yield bool(event) and sent.items() <= event.items(), (call, "but the list has", event)
    answers = {call["event_id"]: call["error"] for call in books.events["event_cancelled"]}
    for name, event in events.items():
        answer = answers.get(name, "TOO_LATE")
        yield name in taken and answer == (None if event["cancelled"] else "TOO_LATE"), (event, "after", answer)
    yield _payments(books).keys() <= {None, *events}, ("something was paid under an event that is not listed",)


@promise("N206", "From maturity on nothing is transferred, and each holding is taken for its price", wide=True)
def redemptions(books: Books) -> Iterator[tuple]:
    commits, payments, events = _commits(books), _payments(books), _events(books)
    for maturity in books.events["maturity"]:
        bond, (numerator, denominator) = maturity["instrument"], maturity["price"]
        for update in (it for it in commits if any(leg.instrument == bond for leg in it["legs"])):
            is_redemption = update.get("event_id") == f"end-of-{bond}"
            yield is_redemption == (update["requested_at"] >= maturity["offset"]), (maturity, "and yet", update)
        for update in payments[f"end-of-{bond}"]:
            taken = update["legs"][0]
            due = [("redeem", taken.sender, REGISTRAR, bond, taken.amount)]
            due += [("transfer", REGISTRAR, taken.sender, CURRENCY, taken.amount * numerator // denominator)]
            yield [leg[:5] for leg in update["legs"]] == due, (maturity, "and yet", update)
        if f"end-of-{bond}" in events:
            yield not (left := [it for it in _positions(commits) if it[1] == bond]), (bond, "is left in", left)


@promise("N207", "Every participant knows every event, and `due` and `paid` are what the history has", wide=True)
def events_add_up(books: Books) -> Iterator[tuple]:
    def terms(event: dict) -> dict:
        return {name: value for name, value in event.items() if name not in ("due", "paid", "unpaid", "filed")}

    events, payments = _events(books), _payments(books)
    for listing in books.events["events_listed"]:
        party, listed = listing["party"], {event["event_id"]: event for event in listing["events"] or ()}
        yield listed.keys() == events.keys(), (listing["node"], "differs in", listed.keys() ^ events.keys())
        for name in listed.keys() & events.keys():
            cash = [leg for update in payments[name] for leg in update["legs"] if leg.instrument == CURRENCY]
            paid = sum(leg.amount for leg in cash if party in (REGISTRAR, _party(leg.receiver)))
            held = terms(listed[name]) == terms(events[name]) and listed[name]["due"] == listed[name]["paid"] == paid
            yield held, (listing["node"], listed[name], "but the history has", paid)


promise("N208", "After a resumed log nothing is debited until both owner and issuer have reopened")(
    partial(expected, number="N208")
)


def _stream(f: Forger, party: str = REGISTRAR) -> dict:
    return f.first("custody_stream", lambda it: it["party"] == party)


def _paid(f: Forger, kind: str) -> dict:
    return next(it for it in _commits(f.books) if it.get("event_id", "").startswith(kind))


def _without(f: Forger, update: dict) -> None:
    f.set(_stream(f), updates=[it for it in _stream(f)["updates"] if it is not update])


def _a_cent_more(f: Forger, kind: str) -> None:
    *others, cash = (update := _paid(f, kind))["legs"]
    f.set(update, legs=[*others, cash._replace(amount=cash.amount + 1)])


def _frozen_all_along(f: Forger) -> None:
    for freeze in f.books.events["account_frozen"]:
        f.set(freeze, until=2**63)


FORGERIES = {
    "N201": lambda f: f.set(it := _stream(f, "custodian-a"), updates=it["updates"][1:]),
    "N201 balance": lambda f: f.set(it := f.first("custody_balances", lambda it: it["rows"]), rows=it["rows"][1:]),
    "N201 answer": lambda f: f.set(f.first("custody_trade", lambda it: it["status"] == "ABORTED"), status="COMMITTED"),
    "N202": _frozen_all_along,
    "N203": partial(leak, number="N203"),
    "N204": lambda f: _without(f, _paid(f, "coupon")),
    "N204 twice": lambda f: f.set(_stream(f), updates=[*_stream(f)["updates"], _paid(f, "coupon")]),
    "N204 amount": partial(_a_cent_more, kind="coupon"),
    "N204 early": lambda f: f.set(_paid(f, "coupon"), requested_at=1),
    "N205": lambda f: f.set(event := next(iter(_events(f.books).values())), cancelled=not event["cancelled"]),
    "N205 rival": lambda f: f.set(f.first("announced", lambda it: it["is_rival"]), error=None),
    "N206": lambda f: _without(f, _paid(f, "end")),
    "N206 price": partial(_a_cent_more, kind="end"),
    "N206 late": lambda f: f.set(f.first("maturity"), offset=1),
    "N207": lambda f: f.set(it := f.first("events_listed", lambda it: it["node"] == "gamma"), events=it["events"][1:]),
    "N207 paid": lambda f: _without(f, _paid(f, "coupon")),
    "N208": lambda f: f.set(f.first("expected", lambda it: it["promise"] == "N208"), took=None),
}
