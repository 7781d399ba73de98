"""What must hold where offers, dates, holds, parts and netting meet, with a forgery of the record for each rule."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

from books import Books, contracts, movements, pool_of, take
from forgeries import Forger
from promises import promise
from world import FINAL_STATES, MEMBER, NEVER

Entry = dict[str, Any]
ISSUER = {"SHARE": "house-registrar", "PENNY": "house-bank"}


def _issuer(instrument: str) -> str:
    return ISSUER[instrument.split("-")[0]]


def _histories(books: Books) -> dict[str, list[Entry]]:
    streams = books.events["market_stream"]
    return {it["party"]: [update for update in it["updates"] if update["status"] == "COMMITTED"] for it in streams}


def _by_offset(updates: list[Entry]) -> dict[int, list[Entry]]:
    found = defaultdict(list)
    for update in updates:
        found[update["offset"]].append(update)
    return found


def _offers(books: Books) -> Iterator[tuple[Entry, Entry, Entry, list[Entry]]]:
    """Yields each offer's ring, what was sent, how it ended, and its parts as its own party's history has them."""
    commits = {(party, it["key"]): it for party, updates in _histories(books).items() for it in updates}
    for ring in books.events["market_ring"]:
        for sent, end in zip(ring["offers"], ring["ends"]):
            end = end or {"state": None, "settlements": [], "settled_quantity": 0, "settled_cash": 0}
            yield ring, sent, end, [commits[sent["party"], key] for key in end["settlements"]]


@promise("D7", "Netted or in parts, an offer moves exactly its terms, once, at both sides and both issuers", wide=True)
def moves_its_terms(books: Books) -> Iterator[tuple]:
    due = defaultdict(Counter)
    for _, sent, end, parts in _offers(books):
        delivers = sent["direction"] == "DIRECTION_DELIVER"
        seller, buyer = (sent["party"], sent["counterparty"])[:: 1 if delivers else -1]
        done = paid = 0
        for part in parts:
            moved = {(leg.sender, leg.receiver, leg.instrument): leg.amount for leg in part["legs"]}
            quantity = moved.get((seller, buyer, sent["instrument"]), 0)
            done, paid = done + quantity, paid + moved.get((buyer, seller, sent["currency"]), 0)
            is_allowed = done == sent["quantity"] or done < sent["quantity"] and 0 < sent["min_partial"] <= quantity
            is_exact = len(part["legs"]) == 2 and paid == sent["cash_amount"] * done // sent["quantity"]
            yield is_allowed and is_exact, (sent, "has the part", part)
            for leg in part["legs"]:
                for party in {sent["party"], *([_issuer(leg.instrument)] if leg.sender == sent["party"] else [])}:
                    due[party][part["key"], part["offset"], leg] += 1
        totals = end["settled_quantity"], end["settled_cash"], end["state"] == "SETTLED"
        yield totals == (done, paid, done == sent["quantity"]), (end, "though", done, "moved for", paid)
    shown = {
        party: Counter((it["key"], it["offset"], leg) for it in updates for leg in it["legs"] if leg.kind == "transfer")
        for party, updates in _histories(books).items()
    }
    for party, legs in shown.items():
        yield legs == due[party], (party, "differs from the offers in", (legs - due[party]) + (due[party] - legs))
        for item in legs:
            yield all(shown[side][item] == 1 for side in item[2][1:3]), (party, "and a side differ about", item)
    whole = {stream["party"]: stream for stream in books.events["market_stream"]}
    for stream in books.events["market_stream"]:
        is_alike = all(stream[news] == whole[stream["party"]][news] for news in ("updates", "changes"))
        yield is_alike, (stream["party"], "at", stream["node"], "differs from its twin, or from a replay")


@promise("I55", "No batch or part settles before its date, out of hours, on hold, cancelled or late", wide=True)
def within_its_controls(books: Books) -> Iterator[tuple]:
    hours = [range(day["opens_at"], day["cash_cut_off"]) for it in books.events["calendar"] for day in it["days"]]
    for ring, sent, _, parts in _offers(books):
        for part in parts:
            at = part["requested_at"]
            if sent["settle_from"]:
                yield sent["settle_from"] <= at and any(at in span for span in hours), (sent, "was not due at", at)
            if (barred := ring["barred"]) and sent["reference"] == ring["chosen"]:
                is_inside = barred.get("requested_after", 0) < at <= barred.get("requested_through", NEVER)
                is_inside &= part["offset"] > barred.get("decided_after", 0)
                yield not is_inside, (ring["twist"], barred, sent, "has the part", part)


@promise("I56", "Only what both sides allow is netted, and no batch overdraws or spends a contract twice", wide=True)
def nets_soundly(books: Books) -> Iterator[tuple]:
    gross = {part["key"] for _, sent, _, parts in _offers(books) for part in parts if not sent["netting"]}
    for party, history in _histories(books).items():
        live, balances = defaultdict(dict), Counter()
        for offset, updates in _by_offset(history).items():
            yield len(updates) == 1 or not gross & {it["key"] for it in updates}, ("netted against a side's will:", updates)
            for run in (run for update in updates for run in update["consumed"]):
                taken = take(live, run)
                yield (len(taken), sum(taken.values())) == (run.count, run.amount), (party, "had no such contracts:", run)
            for name, run, amount in contracts(run for update in updates for run in update["created"]):
                yield name not in live[pool_of(run)], (party, "has two contracts", name)
                live[pool_of(run)][name] = amount
            for (owner, instrument, _), change in movements(leg for it in updates for leg in it["legs"]).items():
                if party in (owner, _issuer(instrument)):
                    balances[owner, instrument] += change
                    held = sum(live[owner, instrument, ""].values())
                    yield held == balances[owner, instrument], (party, "at", offset, "gives", owner, held, instrument)


@promise("I57", "A ring of offers that allow netting settles once due and released, whatever else they give", wide=True)
def rings_settle(books: Books) -> Iterator[tuple]:
    for ring, sent, end, _ in _offers(books):
        states = ("SETTLED",) if ring["must_settle"] else FINAL_STATES
        yield end["state"] in states, (ring["twist"], sent, "ended as", end)


@promise("I58", "The receipt of a netted offer has its own legs, offset and place, and no changed one verifies", wide=True)
def receipts_are_exact(books: Books) -> Iterator[tuple]:
    histories = _histories(books)
    batches = _by_offset(histories.get(ISSUER["SHARE"], []))
    for receipt in books.events["market_receipt"]:
        update = {it["key"]: it for it in histories[receipt["party"]]}[receipt["key"]]
        truth = update["legs"], update["offset"], len(batches[update["offset"]])
        yield (receipt["legs"], receipt["offset"], receipt["trades"] or 1) == truth, (receipt, "and not", truth)
        yield all(code == (change != "nothing") for change, code in receipt["exits"].items()), (receipt,)


def kept_secret(books: Books, number: str) -> Iterator[tuple]:
    hosts = {it["text"]: it["hosts"] for it in books.events["secret"] if it["promise"] == number}
    for search in books.events["search"]:
        for text in hosts.keys() & search["found"]:
            yield MEMBER.get(search["node"]) in hosts[text], (text, "is on the", search["place"], "of", search["node"])


def _probed(books: Books, number: str) -> Iterator[tuple]:
    for probe in books.events["market_probe"]:
        if probe["promise"] == number:
            yield probe["got"] == probe["expected"], (probe["name"], "got", probe["got"], "not", probe["expected"])


for number, words, rule in [
    ("D5", "An offer's reference is on no other member's disk, and in no other member's memory", kept_secret),
    ("I54", "The memo of a netted leg is only on its stakeholders' nodes, and not on the agent's", kept_secret),
    ("D6", "The closest amount matches, and then the oldest. Alleged offers, near misses and expiry are right", _probed),
    ("I46", "An amendment with an old `if_revision` changes nothing", _probed),
]:
    promise(number, words, wide=True)(partial(rule, number=number))


def _netted(f: Forger) -> tuple[Entry, Entry, Entry, Entry]:
    """Returns an offer whose last part was in a batch. A run without one has not tested these rules."""
    batches = _by_offset(_histories(f.books).get(ISSUER["SHARE"], []))
    offers = ((ring, sent, end, parts[-1]) for ring, sent, end, parts in _offers(f.books) if parts)
    return next(offer for offer in offers if len(batches[offer[3]["offset"]]) > 1)


def _barred(**bounds: int) -> Callable[[Forger], None]:
    return lambda f: f.set(_netted(f)[0], chosen=_netted(f)[1]["reference"], barred=bounds)


def leak(f: Forger, number: str) -> None:
    secret = f.first("secret", lambda it: it["promise"] == number and "gamma" not in it["hosts"])
    f.set(f.first("search", lambda it: it["node"] == "gamma"), found=[secret["text"]])


def _spent_twice(f: Forger) -> None:
    update = next(it for it in _histories(f.books).get(ISSUER["SHARE"], []) if it["consumed"])
    f.set(update, consumed=update["consumed"] * 2)


FORGERIES = {
    "D5": partial(leak, number="D5"),
    "D6": lambda f: f.set(f.first("market_probe", lambda it: it["expected"] == "PENDING"), got="UNMATCHED"),
    "D7": lambda f: f.set(_netted(f)[1], cash_amount=1),
    "D7 one side": lambda f: f.set(_netted(f)[3], offset=1),
    "I46": lambda f: f.set(f.first("market_probe", lambda it: it["promise"] == "I46"), got=[None, False]),
    "I54": partial(leak, number="I54"),
    "I55": lambda f: f.set(_netted(f)[1], settle_from=NEVER),
    "I55 hold": _barred(decided_after=1),
    "I55 deadline": _barred(requested_after=1),
    "I56": lambda f: f.set(_netted(f)[1], netting=False),
    "I56 twice": _spent_twice,
    "I57": lambda f: f.set(_netted(f)[2], state="PENDING"),
    "I58": lambda f: f.set(f.first("market_receipt", lambda it: it["trades"] > 1), exits={"index": 0}),
    "I58 legs": lambda f: f.set(f.first("market_receipt"), legs=[]),
}
