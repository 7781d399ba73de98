"""The promises of netting and net funding, each with its forgeries."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from books import Books, movements
from forgeries import Forger
from promises import promise
from world import Leg

MINT = "ring-mint"


def _trades(books: Books) -> dict[str, list[Leg]]:
    return {key: [Leg(*leg) for leg in legs] for ring in books.events["ring"] for key, legs in ring["trades"].items()}


def _offsets(books: Books) -> dict[str, int]:
    """Returns the offset at which anybody shows each trade."""
    return {update["key"]: update["offset"] for stream in books.events["ring_stream"] for update in stream["updates"]}


@promise("I50", "A ring settles whole and once, at one offset, and each party is shown only its own legs", wide=True)
def whole_and_once(books: Books) -> Iterator[tuple]:
    trades, offsets = _trades(books), _offsets(books)
    for ring in books.events["ring"]:
        yield len({offsets.get(key) for key in ring["trades"]}) == 1, ("it settled in part:", ring)
    for stream in books.events["ring_stream"]:
        party, due = stream["party"], []
        for key, offset in offsets.items():
            own = sorted(leg for leg in trades[key] if party in (leg.sender, leg.receiver, MINT))
            if own or key.startswith(f"{party}/"):
                due.append((key, offset, "COMMITTED", own))
        shown = [(it["key"], it["offset"], it["status"], it["legs"]) for it in stream["updates"]]
        wrong = [it for it in shown + due if shown.count(it) != due.count(it)]
        yield not wrong, (party, "at", stream["node"], "differs in", wrong)


@promise("I51", "Netting overdraws nobody, and each offset's contracts add up to its legs", wide=True)
def no_overdraft(books: Books) -> Iterator[tuple]:
    for stream in books.events["ring_stream"]:
        by_offset, balances = defaultdict(list), Counter()
        for update in stream["updates"]:
            by_offset[update["offset"]].append(update)
        for offset, updates in by_offset.items():
            for (owner, *_), change in movements(leg for it in updates for leg in it["legs"]).items():
                if stream["party"] in (owner, MINT):
                    created, consumed = (
                        sum(run.amount for it in updates for run in it[side] if run.owner == owner)
                        for side in ("created", "consumed")
                    )
                    balances[owner] += change
                    yield balances[owner] >= 0 and created - consumed == change, (owner, "at", offset, updates)


@promise("I52", "A ring that balances settles, but not on hold, and one that is short never does", wide=True)
def settles_if_it_may(books: Books) -> Iterator[tuple]:
    offsets = _offsets(books)
    for end in books.events["ring_end"]:
        if end["plot"] == "short":
            yield end["state"] == "CANCELLED" and end["key"] not in offsets, (end,)
        else:
            yield end["state"] == "SETTLED" and end["not_before"] < offsets.get(end["key"], 0), (end,)


@promise("I53", "Each trade of a batch has a receipt that verifies, and a changed one does not", wide=True)
def receipts_verify(books: Books) -> Iterator[tuple]:
    for end in books.events["ring_end"]:
        if end["state"] == "SETTLED":
            yield end["exits"] == [0, 1], (end,)


def _stream(f: Forger) -> dict:
    return f.first("ring_stream", lambda it: it["party"] == MINT and it["updates"])


def _end(f: Forger, plot: str, **changes: object) -> None:
    f.set(f.first("ring_end", lambda end: end["plot"] == plot), **changes)


FORGERIES = {
    "I50": lambda f: f.set(_stream(f), updates=_stream(f)["updates"][1:]),
    "I50 twice": lambda f: f.set(_stream(f), updates=_stream(f)["updates"] * 2),
    "I51": lambda f: f.set(_stream(f), updates=_stream(f)["updates"][1:]),
    "I52": lambda f: _end(f, "whole", state=None),
    "I52 hold": lambda f: _end(f, "held", not_before=2**62),
    "I52 short": lambda f: _end(f, "short", state="SETTLED"),
    "I52 net funding": lambda f: _end(f, "one trade", state=None),
    "I53": lambda f: _end(f, "whole", exits=[0, 0]),
}
