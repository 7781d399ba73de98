"""The promises about offers, and a forgery of the record for each."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

from books import Books
from forgeries import Forger
from promises import promise
from world import FINAL_STATES

Entry = dict[str, Any]
ENDS = {
    "twins": [["SETTLED"] * 4],
    "too far apart": [["UNMATCHED"] * 2],
    "cancelled by both": [["CANCELLED"] * 2],
    "cancelled by one": [["PENDING"] * 2],
    "released": [["SETTLED"] * 2],
    "cancelled in a race": [["CANCELLED", "UNMATCHED"], ["PENDING"] * 2, ["SETTLED"] * 2],
    "in parts": [["SETTLED"] * 2],
}


def streams(books: Books) -> dict[str, Entry]:
    return {stream["party"]: stream for stream in books.events["offer_stream"]}


def lives(books: Books) -> dict[str, list[Entry]]:
    found = defaultdict(list)
    for stream in streams(books).values():
        for change in stream["changes"]:
            found[change["reference"]].append(change)
    return {reference: life for reference, life in found.items() if reference}


def commits(stream: Entry) -> list[Entry]:
    """Those in which the party itself sends or receives, but for its funding."""
    return [
        update
        for update in stream["updates"]
        if update["status"] == "COMMITTED"
        and any(leg.kind == "transfer" and stream["party"] in (leg.sender, leg.receiver) for leg in update["legs"])
    ]


@promise("D1", "An offer settles once, against one other, for its quantity and the deliverer's cash", wide=True)
def on_its_terms(books: Books) -> Iterator[tuple]:
    ends = {reference: life[-1] for reference, life in lives(books).items()}
    legs = {}
    for party, stream in streams(books).items():
        claimed = Counter(key for end in ends.values() if end["party"] == party for key in end["settlements"])
        yield claimed == Counter(it["key"] for it in commits(stream)), (party, "has trades of no offer, or of two")
        legs |= {(party, it["key"]): it["legs"] for it in commits(stream)}
    for plot in books.events["offer_plot"]:
        sale = next(it for it in plot["offers"] if it["direction"] == "DIRECTION_DELIVER")
        seller, buyer, whole = sale["party"], sale["counterparty"], sale["quantity"]
        for offer in plot["offers"]:
            end, moved = ends[offer["reference"]], Counter()
            for key in end["settlements"]:
                before = moved[seller, buyer, sale["instrument"]]
                for leg in legs[offer["party"], key]:
                    moved[leg.sender, leg.receiver, leg.instrument] += leg.amount
                done, paid = moved[seller, buyer, sale["instrument"]], moved[buyer, seller, sale["currency"]]
                is_allowed = done == whole or done < whole and 0 < sale["min_partial"] <= done - before
                yield len(moved) == 2 and is_allowed and paid == sale["cash_amount"] * done // whole, (sale, key, moved)
            totals = moved[seller, buyer, sale["instrument"]], moved[buyer, seller, sale["currency"]]
            yield totals == (end["settled_quantity"], end["settled_cash"]), (end, moved)
            yield (totals[0] == whole) == (end["state"] == "SETTLED"), (end, moved)


@promise("D2", "No offer settles before its date, on hold, or after its party has cancelled", wide=True)
def within_its_controls(books: Books) -> Iterator[tuple]:
    requested = {it["key"]: it["requested_at"] for stream in streams(books).values() for it in commits(stream)}
    all_lives = lives(books)
    for life in all_lives.values():
        for key in life[-1]["settlements"]:
            then = [change for change in life if change["offset"] < requested[key]][-1]
            yield not then["hold"] and then["settle_from"] <= requested[key], (key, requested[key], then)
        ended = [change["state"] for change in life if change["state"] in FINAL_STATES]
        yield not ended or life[-1]["state"] == ended[0], (life[-1], "had ended as", ended[:1])
    for sent in (offer for plot in books.events["offer_plot"] for offer in plot["offers"]):
        life = all_lives[sent["reference"]]
        has_its_date = all(change["settle_from"] == sent["settle_from"] for change in life)
        yield has_its_date and life[0]["hold"] == sent.get("hold", False), (sent, "was filed as", life[0])
    changes = [call for call in books.events["offer_call"] if call["method"] != "GetOffer" and call["offer"]]
    for told in (call["offer"] for call in changes if call["method"] == "CancelOffer"):
        yield told["state"] == "CANCELLED" or told["hold"], (told, "answered a cancellation that succeeded")
    for reference, told in {call["offer"]["reference"]: call["offer"] for call in changes}.items():
        if told["hold"]:
            yield all_lives[reference][-1]["settled_quantity"] == told["settled_quantity"], (told, "settled afterwards")


@promise("D3", "Offers that match and are funded settle, and cancelling a matched one takes both sides", wide=True)
def ends_as_it_must(books: Books) -> Iterator[tuple]:
    all_lives = lives(books)
    for plot in books.events["offer_plot"]:
        ends = [all_lives[offer["reference"]][-1] for offer in plot["offers"]]
        shown = [(end["reference"], end["party"], end["state"], end["waiting_for"]) for end in ends]
        yield [end["state"] for end in ends] in ENDS[plot["plot"]], (plot["plot"], shown)
    for call in books.events["offer_call"]:
        yield call["error"] in (None, "TOO_LATE"), (call,)


@promise("D4", "Every change of an offer is pushed, alike at every replica, and no other party sees its reference", wide=True)
def is_pushed(books: Books) -> Iterator[tuple]:
    all_lives, by_party = lives(books), streams(books)
    for stream in books.events["offer_stream"]:
        yield stream["changes"] == by_party[stream["party"]]["changes"], (stream["node"], "differs from its twin, or from a replay")
    for told in filter(None, (call["offer"] for call in books.events["offer_call"])):
        life = all_lives[told["reference"]]
        pushed = [change for change in life if change["offset"] <= told["offset"]][-1]
        yield all(pushed[name] == told[name] for name in ("state", "revision", "hold", "settlements")), (told, pushed)
        yield all(change["party"] == told["party"] for change in life), (told, "was shown to another party")


def _settled(f: Forger) -> list[Entry]:
    return next(life for life in lives(f.books).values() if life[-1]["state"] == "SETTLED")


FORGERIES = {
    "D1": lambda f: f.set(_settled(f)[-1], settled_cash=1),
    "D1 twice": lambda f: f.set(_settled(f)[-1], settlements=_settled(f)[-1]["settlements"] * 2),
    "D2": lambda f: [f.set(change, hold=True) for change in _settled(f)],
    "D2 cancelled": lambda f: f.set(_settled(f)[0], state="CANCELLED"),
    "D2 date": lambda f: f.set(_settled(f)[0], settle_from=1),
    "D3": lambda f: f.set(_settled(f)[-1], state="PENDING"),
    "D4": lambda f: f.set(f.first("offer_call", lambda call: call["offer"])["offer"], revision=99),
}
