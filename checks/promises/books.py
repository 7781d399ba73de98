"""The record, indexed, and books of the judge's own that are kept from it."""

import bisect
import json
import re
from collections import Counter, defaultdict
from functools import cached_property
from itertools import accumulate

from world import DECISION_TIMEOUT_US, HOST, ISSUER, PARTIES, Leg, Run, parties_of, view_of


def load(path):
    """Returns the record's entries by kind, each kind in the order in which it was written."""
    events = defaultdict(list)
    with open(path) as lines:
        for entry in map(json.loads, lines):
            if entry["event"] == "trade":
                entry["terms"] = [[Leg(*leg) for leg in legs] for legs in entry["terms"]]
            if "legs" in entry:
                entry["legs"] = sorted(Leg(*leg) for leg in entry["legs"])
            for update in updates_in(entry):
                update["legs"] = sorted(Leg(*leg) for leg in update["legs"])
                for side in ("consumed", "created"):
                    update[side] = sorted(Run(*run, tuple(last), lot) for *run, last, lot in update[side])
            events[entry["event"]].append(entry)
    for loss in events["given_up"]:
        _undo(events, loss)
    return events


def _cut(batch, last):
    kept = [update for update in batch["updates"] if update["offset"] <= last]
    batch.update(after=min(batch["after"], last), offset=last, updates=kept)


def _undo(events, loss):
    """As docs/recovery.md tells every member to: what it had been told of the abandoned offsets has not happened.

    A node can answer from them until it hears of the way on. Once all are ready again, every answer counts.
    """
    last, said = loss["through"], " ".join(run["said"] for run in events["command"] if run["at"] > loss["at"])
    resumed = int(next(iter(re.findall(r"goes on at offset (\d+)", said)), 0))
    heard = min(e["at"] for e in events["expected"] if e["at"] > loss["at"] and e["what"] == "every node is ready")

    def void(entry, offset):
        return entry["at"] < heard and last < (offset or 0) < resumed

    loss["commits"], loss["resumed"] = 0, resumed
    for batch in (batch for batch in events["batch"] if void(batch, batch["offset"])):
        loss["commits"] += sum(u["offset"] > last and u["status"] == "COMMITTED" for u in batch["updates"])
        _cut(batch, last)
    went_back = set()  # These streams followed again from the first offset, and must be told again all that stands.
    for batch in reversed(events["batch"]) if loss["after"] < last else ():
        stream = batch["party"], batch["stream"]
        if stream in went_back and loss["after"] < batch["offset"] <= last:
            _cut(batch, loss["after"])
        elif batch["at"] > loss["at"] and batch["after"] == loss["after"]:
            went_back.add(stream)
    events["answer"] = [
        answer | {"status": None, "offset": None, "update": None} if void(answer, answer["offset"]) else answer
        for answer in events["answer"]
    ]
    events["read"] = [read for read in events["read"] if not void(read, read["offsets"][0])]
    events["exited"] = [end for end in events["exited"] if "LOG_FORKED" not in " ".join(end["said"])]


def updates_in(entry):
    return entry.get("updates") or filter(None, [entry.get("update")])


def is_bare(answer):
    """Whether the answer's update must be without legs and contracts."""
    return bool(answer["update"]) and (answer["brief"] or answer["update"]["pruned"])


def contracts(runs):
    """Yields (id, run, amount) of runs that were created. The load issues only amounts that divide evenly."""
    for run in runs:
        for serial in range(run.serial, run.serial + run.count):
            yield (run.offset, run.leg, serial), run, run.amount // run.count


def take(live, run):
    """Removes and returns the {id: value} that a consumed run names. `live` has a dict for each `pool_of`."""
    pool = live[pool_of(run)]
    names = sorted(name for name in pool if (run.offset, run.leg, run.serial) <= name <= run.last)
    return {name: pool.pop(name) for name in names}


def pool_of(run):
    return run.owner, run.instrument, run.lot


def movements(legs):
    """What the legs add to each (owner, instrument, whether in lots)."""
    change = Counter()
    for leg in legs:
        change[leg.sender, leg.instrument, bool(leg.lot)] -= leg.amount * (leg.kind != "issue")
        change[leg.receiver, leg.instrument, bool(leg.lot)] += leg.amount * (leg.kind != "redeem")
    return change


class Books:
    def __init__(self, events):
        self.events = events
        self.trades = {trade["key"]: trade for trade in events["trade"]}
        self.end = events["closing"][0]["offset"]
        self.extended, self.wide, self.attached = (bool(events[mode]) for mode in ("extended", "wide", "attached"))
        self.short, self.lost, self.large = (bool(events[mode]) for mode in ("short", "lost", "large"))
        self.governance, self.harsh = bool(events["governance"]), bool(events["harsh"])
        self.deals = {key: trade for key, trade in self.trades.items() if trade["way"] == "deal"}

    def timeout_at(self, offset):
        """The decision timeout of a request. Rule G1 holds these eras to what governance did."""
        eras = self.events["eras"][0]["eras"] if self.events["eras"] else []
        return next((ms * 1000 for begins, ms in reversed(eras) if begins <= offset), DECISION_TIMEOUT_US)

    def outcome(self, key):
        return next(iter(self.shown.get(key, {}).values()), None)

    def settled(self, key):
        return self.commits[key][0] if key in self.commits else None

    @cached_property
    def attempts(self):
        """For each id, and each time at which an attempt was requested, the last that each party was told of it."""
        found = defaultdict(lambda: defaultdict(dict))
        for seen in sorted(self.events["instruction"], key=lambda seen: seen["offset"]):
            for attempt in seen["attempts"]:
                found[seen["key"]][attempt["requested_at"]][seen["party"]] = attempt | {"key": seen["key"]}
        return dict(found)

    @cached_property
    def ends(self):
        """For each request, how each party saw it end. An attempt that aborted without an update is one too."""
        ends = [(key, shown) for key, shown in self.shown.items() if shown]
        for key, attempts in self.attempts.items():
            for requested_at, told in attempts.items():
                aborted = {party: attempt for party, attempt in told.items() if attempt["status"] == "ABORTED"}
                if aborted and requested_at != (self.outcome(key) or {}).get("requested_at"):
                    ends.append((key, aborted))
        return ends

    def furthest(self, party):
        """The batches of the party's furthest stream that has all from the start. All others must agree with it."""
        own = [batches for (owner, _), batches in self.streams.items() if owner == party]
        return max([self.streams[party, "live"]] if self.extended else own, key=lambda batches: batches[-1]["offset"])

    @cached_property
    def changes(self):
        """Each party's changes of instructions, in the order in which they were pushed."""
        return {party: [change for batch in self.furthest(party) for change in batch["changes"]] for party in PARTIES}

    @cached_property
    def lives(self):
        """The same for each (id, party)."""
        lives = defaultdict(list)
        for party, changes in self.changes.items():
            for change in changes:
                lives[change["key"], party].append(change)
        return dict(lives)

    def state_at(self, key, party, offset):
        pushed = [change["state"] for change in self.lives.get((key, party), ()) if change["offset"] <= offset]
        return pushed[-1] if pushed else None

    def held_back(self, key, party):
        """Whether its instruction failed with no trade, as overload held it back until its settle-by time."""
        return any(change["code"] == "OVERLOADED_UNTIL_DEADLINE" for change in self.lives.get((key, party), ()))

    @cached_property
    def calls(self):
        """For each (deal, party), the calls that it made, whatever came of them."""
        calls = defaultdict(list)
        for call in self.events["deal_call"]:
            calls[call["key"], call["party"]].append(call)
        return calls

    @cached_property
    def streams(self):
        """The batches of each (party, stream)."""
        found = defaultdict(list)
        for batch in self.events["batch"]:
            found[batch["party"], batch["stream"]].append(batch)
        return found

    @cached_property
    def history(self):
        return {party: [update for batch in self.furthest(party) for update in batch["updates"]] for party in PARTIES}

    def history_between(self, party, after, last):
        updates = self.history[party]
        start, stop = (bisect.bisect_right(updates, offset, key=lambda u: u["offset"]) for offset in (after, last))
        return updates[start:stop]

    @cached_property
    def shown(self):
        """For each trade, the update that each party's history has of it."""
        shown = defaultdict(dict)
        for party, updates in self.history.items():
            for update in updates:
                shown[update["key"]][party] = update
        return shown

    def sightings(self):
        """Every update that any client ever saw, with the party to which it was shown."""
        for batch in self.events["batch"]:
            yield from ((batch["party"], update) for update in batch["updates"])
        for answer in self.events["answer"]:
            if answer["update"]:
                yield answer["party"], answer["update"] | {"bare": is_bare(answer)}

    @cached_property
    def commits(self):
        """For each committed trade, in offset order: one of its updates, and the legs that were sent."""
        commits = {}
        for key, shown in self.shown.items():
            committed = {party: update for party, update in shown.items() if update["status"] == "COMMITTED"}
            if committed and key in self.trades:
                legs = max(
                    self.trades[key]["terms"],
                    key=lambda legs: sum(u["legs"] == view_of(p, legs) != [] for p, u in committed.items()),
                )
                commits[key] = (next(iter(committed.values())), legs)
        return dict(sorted(commits.items(), key=lambda item: (item[1][0]["offset"], item[1][0]["requested_at"])))

    @cached_property
    def first_seen(self):
        """When a client first heard each trade's outcome."""
        seen = {}
        for entry in sorted(self.events["batch"] + self.events["answer"], key=lambda entry: entry["at"]):
            for update in updates_in(entry):
                seen.setdefault(update["key"], entry["at"])
        return seen

    @cached_property
    def _offsets_seen(self):
        entries = self.events["batch"] + self.events["answer"] + self.events["listed"]
        seen = sorted((entry["at"], entry["offset"] or 0) for entry in entries)
        return [at for at, _ in seen], list(accumulate((offset for _, offset in seen), max, initial=0))

    def offset_seen_by(self, moment):
        """The highest offset that any client had been shown by then. Offsets can lag the clients' clock."""
        moments, highest = self._offsets_seen
        return highest[bisect.bisect_left(moments, moment)]

    @cached_property
    def asked_at(self):
        """The participants to which a client has itself named each trade id."""
        asked = defaultdict(set)
        for answer in self.events["answer"]:
            asked[answer["key"].split("/")[1]].add(HOST[answer["party"]])
        for call in self.events["asked"]:
            asked[call["key"].split("/")[1]].add(HOST[call["party"]])
        return asked

    @cached_property
    def sent_to(self):
        """The nodes to which each trade was handed. None stands for whichever the command line chose."""
        nodes = defaultdict(set)
        for answer in self.events["answer"]:
            if answer["terms"] is not None:
                nodes[answer["key"]].add(answer["node"])
        return nodes

    def sent_during(self, halt):
        return [key for key, trade in self.trades.items() if halt["began"] < trade["at"] < halt["at"]]

    def involved(self, key, legs):
        return parties_of(legs) | {key.split("/")[0]}

    @cached_property
    def balances(self):
        """For each holding, its (offset, balance) after each commit, from the legs that clients sent."""
        balances = defaultdict(lambda: [(0, 0)])
        for update, legs in self.commits.values():
            for holding, change in movements(legs).items():
                balances[holding].append((update["offset"], balances[holding][-1][1] + change))
        return balances

    def balances_between(self, holding, first, last):
        line = self.balances[holding]
        start, stop = (bisect.bisect_right(line, offset, key=lambda point: point[0]) for offset in (first, last))
        return [balance for _, balance in line[start - 1 : stop]]

    def balance(self, holding, offset):
        return self.balances_between(holding, offset, offset)[0]

    def live_at(self, reads):
        """Yields each read with the contracts that are live at its offset, by the issuers' histories."""
        updates = [(party, u) for party in ISSUER.values() for u in self.history[party]]
        updates.sort(key=lambda pair: pair[1]["offset"])
        live, done = defaultdict(dict), 0
        for read in sorted(reads, key=lambda read: read["offsets"][0]):
            while done < len(updates) and updates[done][1]["offset"] <= read["offsets"][0]:
                issuer, update = updates[done]
                for name, run, amount in contracts(r for r in update["created"] if ISSUER[r.instrument] == issuer):
                    live[pool_of(run)][name] = (run.owner, run.instrument, *name, amount, run.lot)
                for run in update["consumed"]:
                    if ISSUER[run.instrument] == issuer:
                        take(live, run)
                done += 1
            yield read, [contract for pool in live.values() for contract in pool.values()]
