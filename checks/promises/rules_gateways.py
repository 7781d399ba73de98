"""The promises of the ISO 20022 gateway, and a forgery of the record for each."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

from books import Books
from promises import promise

Entry = dict[str, Any]
BUYER, SELLER = "iso-buyer", "iso-seller"
FUNDING = str(10**12)


def distinct(books: Books) -> dict[tuple[str, str, str], list[Entry]]:
    """The messages without their repeats, by party, kind and subject."""
    found = defaultdict(list)
    for it in {(it["party"], it["id"]): it for it in books.events["iso_message"]}.values():
        found[it["party"], it["kind"], it["reference"] or it["request"] or it["file"]].append(it)
    return found


def _confirms_an_instruction(message: Entry) -> bool:
    """The seller's bonds are issued to it, and that is confirmed too."""
    return message["kind"] == "sese.025" and (message["party"], message["reference"], message["movement"]) != (SELLER, "NONREF", "RECE")


def _confirmations(books: Books) -> list[Entry]:
    return [it for it in books.events["iso_message"] if _confirms_an_instruction(it)]


@promise("D20", "A gateway confirms exactly what has moved, once, whatever is killed", wide=True)
def confirms_what_moved(books: Books) -> Iterator[tuple]:
    messages, totals = distinct(books), {BUYER: 0, SELLER: 0}
    for plot in books.events["iso_plot"]:
        settles = plot["plot"] in ("plain", "repeated", "released", "other terms")
        if plot["plot"] == "raced":
            settles = bool(messages[BUYER, "sese.025", plot["reference"]])
            for party in (BUYER, SELLER):
                is_cancelled = any(it["status"] == ["Canc"] for it in messages[party, "sese.024", plot["reference"]])
                yield is_cancelled != settles, (party, plot, "is both cancelled and confirmed, or neither")
        for party, received in [(BUYER, "quantity"), (SELLER, "cash")]:
            confirmed = [(int(it["quantity"]), it["cash"]) for it in messages[party, "sese.025", plot["reference"]]]
            yield confirmed == [(plot["quantity"], plot["cash"])] * settles, (party, plot, confirmed)
            totals[party] += int(plot[received]) if settles else 0
    planned = {plot["reference"] for plot in books.events["iso_plot"]}
    for it in _confirmations(books):
        direction = ("RECE", "DBIT") if it["party"] == BUYER else ("DELI", "CRDT")
        yield it["reference"] in planned and (it["movement"], it["sign"]) == direction, (it,)
    shown = {it["party"]: it["amount"] for it in books.events["iso_received"]}
    yield shown == totals, ("the nodes show", shown, "and not", totals)


@promise("D21", "A message that a gateway repeats keeps its id and its content, and is marked", wide=True)
def marks_repeats(books: Books) -> Iterator[tuple]:
    seen: dict[tuple[str, str], Entry] = {}
    for message in books.events["iso_message"]:
        if (first := seen.setdefault((message["party"], message["id"]), message)) is not message:
            yield (message["text"], message["marked"]) == (first["text"], "true"), (first, message)


@promise("D22", "A gateway outlasts every fault, answers each message once, and rejects only what is wrong", wide=True)
def answers_everything(books: Books) -> Iterator[tuple]:
    messages = distinct(books)
    for plot in books.events["iso_plot"]:
        for party in (BUYER, SELLER):
            rejections = [it for it in messages[party, "sese.024", plot["reference"]] if it["status"] == ["Rjctd"]]
            differs = (plot["plot"], party) == ("other terms", SELLER)
            yield len(rejections) == (plot["plot"] == "inexact" or differs), (party, plot, rejections)
            yield all(("|REFE|" in it["text"]) == differs for it in rejections), (party, plot, rejections)
        if plot["plot"] == "broken":
            yield len(messages[SELLER, "admi.007", plot["file"]]) == 1, (plot,)
        if plot["plot"] == "cancelled":
            answers = messages[SELLER, "sese.027", plot["reference"]]
            yield [it["status"] for it in answers] == [["Canc"]], (plot, answers)
        if plot["plot"] == "released":
            answers = messages[SELLER, "sese.031", plot["reference"]]
            yield [it["status"] for it in answers] == [["Cmpltd"]], (plot, answers)
    for kill in books.events["iso_kill"]:
        yield kill["had_ended"] is None, (kill, "had ended by itself")


@promise("D23", "A gateway sends one camt.054 for each payment that it has confirmed, and no other", wide=True)
def notifies_each_payment(books: Books) -> Iterator[tuple]:
    messages = [it for group in distinct(books).values() for it in group]
    paid = Counter((it["party"], it["cash"], it["sign"]) for it in messages if _confirms_an_instruction(it))
    entries = (it for it in messages if it["kind"] == "camt.054" and it["entry"] != FUNDING)
    told = Counter((it["party"], it["entry"], it["entry_sign"]) for it in entries)
    for payment in paid | told:
        yield paid[payment] == told[payment], (payment, "has", told[payment], "notices and", paid[payment], "confirmations")


FORGERIES = {
    "D23": lambda f: f.set(_confirmations(f.books)[-1], cash="1"),
    "D20": lambda f: f.set(_confirmations(f.books)[-1], cash="1"),
    "D20 direction": lambda f: [f.set(it, sign="CRDT") for it in _confirmations(f.books)],
    "D20 twice": lambda f: f.set(f.first("iso_received"), amount=10**9),
    "D21": lambda f: [f.set(it, marked="") for it in f.books.events["iso_message"]],
    "D22": lambda f: f.set(f.first("iso_plot", lambda it: it["plot"] == "broken"), file="lost.xml"),
    "D22 release": lambda f: f.set(f.first("iso_plot", lambda it: it["plot"] == "plain"), plot="released"),
}
