"""Judges what a replay left by books of its own: `replayed.py TRACE DIR`. It needs nothing but Python.

The replay's driver is the witness here, so this catches its mistakes of logic, and not its lies.
"""

import gc
import json
import sys
from collections import Counter
from collections.abc import Iterator
from itertools import groupby
from pathlib import Path

SHOWN = 3


def lines(path):
    with open(path) as file:
        yield from (json.loads(line) for line in file if line.strip())


class Replay:
    """Keeps only what the rules need, since a full-size trace has millions of trades."""

    def __init__(self, trace, folder):
        self.hosts, self.issuers, self.opening, self.lots, self.trades = {}, {}, Counter(), {}, {}
        self.net_funded, self.netted, same = set(), set(), sys.intern
        for line in lines(trace):
            if line["type"] == "party":
                self.hosts[line["name"]] = line["participant"]
            elif line["type"] == "instrument":
                self.issuers[line["name"]] = same(line["issuer"])
            elif line["type"] == "holding":
                self.opening[line["owner"], line["instrument"]] += line["amount"]
            elif line["type"] == "lot":
                self.lots[line["label"]] = line["owner"], line["instrument"]
            elif line["type"] == "trade":
                legs = [
                    (
                        same(leg["from"]),
                        same(leg["to"]),
                        same(leg.get("instrument", "")),
                        leg.get("amount"),
                        leg.get("lot"),
                    )
                    for leg in line["legs"]
                ]
                self.trades[line["id"]] = same(line["submitter"]), legs
                if line.get("net_funding"):
                    self.net_funded.add(line["id"])
                if line.get("netting"):
                    self.netted.add(line["id"])
        self.outcomes = [
            (line["id"], same(line["status"]), line.get("reason"),
             {same(p): (same(s["status"]), s.get("offset")) for p, s in line.get("parties", {}).items()})
            for line in lines(folder / "outcomes.jsonl")
        ]  # fmt: skip
        self.balances = [
            (b["node"], b["owner"], b["instrument"], b["amount"]) for b in lines(folder / "balances.jsonl")
        ]

    def parties(self, trade_id):
        submitter, legs = self.trades[trade_id]
        found = {submitter}
        for sender, receiver, instrument, _, lot in legs:
            found |= {sender, receiver, self.issuers[instrument or self.lots[lot][1]]}
        return found

    def commits(self):
        """(offset, id), in order."""
        committed = (outcome for outcome in self.outcomes if outcome[1] == "committed")
        return sorted((max((o or 0 for _, o in seen.values()), default=0), name) for name, _, _, seen in committed)


def every_id_has_one_outcome(replay):
    times = Counter(outcome[0] for outcome in replay.outcomes)
    yield from ((name, "has", times[name], "outcomes") for name in replay.trades.keys() | times if times[name] != 1)
    yield from ((name, "is undecided") for name, status, _, _ in replay.outcomes if status == "unknown")


def final_at_all_parties_or_none(replay):
    for name, status, _, seen in replay.outcomes:
        parties, views = replay.parties(name), set(seen.values())
        if status == "committed":
            held = seen.keys() == parties and len(views) == 1 and views.pop()[0] == "committed"
        else:
            held = seen.keys() <= parties and all(shown != "committed" for shown, _ in views)
        if not held:
            yield name, status, "but its parties show", seen


def _settlements(replay: Replay) -> Iterator[tuple[str, bool, list[tuple]]]:
    """Yields the ids of what settled as one, whether it may be funded net, and its legs. Netted trades of one offset are a batch."""
    for _, commits in groupby(replay.commits(), lambda commit: commit[0] if commit[1] in replay.netted else commit):
        names = [name for _, name in commits]
        is_net = len(names) > 1 or names[0] in replay.net_funded
        yield " ".join(names), is_net, [leg for name in names for leg in replay.trades[name][1]]


def nothing_is_spent_twice_and_balances_add_up(replay):
    books, won = Counter(replay.opening), set()
    for name, is_net, legs in _settlements(replay):
        for sender, _, instrument, amount, lot in legs:
            if lot and (lot in won or replay.lots[lot][0] != sender):
                yield name, "moved the lot", lot, "which its sender did not have"
            won.add(lot)
            books[sender, instrument] -= amount or 0
            if books[sender, instrument] < 0 and not is_net:
                yield name, "overdrew", sender, instrument
        for _, receiver, instrument, amount, _ in legs:
            books[receiver, instrument] += amount or 0
        for sender, _, instrument, *_ in legs if is_net else ():
            if books[sender, instrument] < 0:
                yield name, "overdrew", sender, instrument, "even net"
    told = set()
    for node, owner, instrument, amount in replay.balances:
        told.update({(node, owner, instrument), (node.rsplit("-", 1)[0], owner, instrument)})
        if amount != books[owner, instrument]:
            yield node, "says that", owner, "has", amount, instrument, "and not", books[owner, instrument]
    for (owner, instrument), amount in books.items():
        for party in (owner, replay.issuers[instrument]) if amount else ():
            if (replay.hosts[party], owner, instrument) not in told:
                yield replay.hosts[party], "has no balance of", owner, instrument


def _first_commit(replay):
    return next(number for number, outcome in enumerate(replay.outcomes) if outcome[1] == "committed")


def _lose_an_outcome(replay):
    del replay.outcomes[0]


def _abort_at_one_party(replay):
    name, status, reason, seen = replay.outcomes[number := _first_commit(replay)]
    replay.outcomes[number] = name, status, reason, seen | {min(seen): ("aborted", 1)}


def _settle_twice(replay):
    replay.outcomes.append(replay.outcomes[_first_commit(replay)])


RULES = {
    "T1": (every_id_has_one_outcome, _lose_an_outcome),
    "T2": (final_at_all_parties_or_none, _abort_at_one_party),
    "T3": (nothing_is_spent_twice_and_balances_add_up, _settle_twice),
}


def main(trace, folder):
    gc.disable()
    replay, verdicts = Replay(trace, Path(folder)), set()
    tally = Counter(reason or status for _, status, reason, _ in replay.outcomes)
    print(f"{len(replay.trades):,} trades, {len(replay.balances):,} balances:", dict(tally.most_common()))
    outcomes = replay.outcomes
    for number, (rule, forge) in RULES.items():
        breaches = list(rule(replay))
        replay.outcomes = list(outcomes)
        forge(replay)
        caught = bool(breaches) or any(rule(replay))
        replay.outcomes = outcomes
        verdicts.add(verdict := "BREACH" if breaches else "held" if caught else "UNTESTED")
        print(f"{verdict:8} {number}  {rule.__name__.replace('_', ' ')} ({len(breaches):,} breaches)")
        for breach in breaches[:SHOWN]:
            print("           ", *breach)
    return 1 if "BREACH" in verdicts else 2 if "UNTESTED" in verdicts else 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
