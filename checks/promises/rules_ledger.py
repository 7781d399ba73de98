"""The promises about commits, reads and consent. The numbers are those of docs/promises.md."""

import bisect
from collections import Counter, defaultdict

from books import contracts, is_bare, movements, pool_of, take
from promises import promise
from world import (
    BROKER,
    BROKER_CLIENTS,
    FINAL,
    HOST,
    ISSUER,
    LATE_MANDATE_S,
    NEVER_SENT,
    PARTIES,
    nodes_of,
    parties_of,
    view_of,
)


@promise("C1", "A trade is final at all of its parties or at none")
def all_or_none(books):
    for key, (update, legs) in books.commits.items():
        for party in books.involved(key, legs):
            own = books.shown[key].get(party, {})
            held = (own.get("status"), own.get("offset")) == ("COMMITTED", update["offset"])
            yield held, (key, "committed at", update["offset"], "but", party, "shows", own)


@promise("C2", "What a client was told is final stays so, for everybody")
def final_is_final(books):
    told = defaultdict(set)
    for _, update in books.sightings():
        told[update["key"]].add((update["status"], update["offset"], update["code"]))
    for answer in books.events["answer"]:
        if answer["status"] == "REFUSED":
            told[answer["key"]].add(("REFUSED", 0, ""))
    for key, outcomes in told.items():
        kept = key in books.commits or all(status != "COMMITTED" for status, *_ in outcomes)
        yield len(outcomes) == 1 and kept, (key, "was reported as", outcomes, "and is in the closing history:", kept)


@promise("C3", "One id has one outcome, and other terms under it never pass for the first")
def one_outcome(books):
    for party, updates in books.history.items():
        for key, times in Counter(update["key"] for update in updates).items():
            yield times == 1 and key in books.trades, (party, "shows", key, times, "times. Sent:", key in books.trades)
    for answer in books.events["answer"]:
        terms = books.trades[answer["key"]]["terms"]
        if answer["terms"] is not None and answer["status"] == "COMMITTED" and answer["key"] in books.commits:
            yield terms[answer["terms"]] == books.commits[answer["key"]][1], ("other terms committed:", answer)
        if answer["error"] == "ID_CONFLICT":
            trade = books.trades[answer["key"]]  # A correction has other sides, so it conflicts once the first has expired.
            is_late = trade.get("muddle") == "corrected" and books.state_at(answer["key"], answer["party"], int(answer["at"] * 1e6)) == "EXPIRED"
            yield len(terms) > 1 or (is_late and answer["method"] == "Coordinate"), ("a faithful retry was called a conflict:", answer)


@promise("C4", "No contract is consumed by more than one committed trade")
def no_double_spend(books):
    for party, updates in books.history.items():
        live, ever = defaultdict(dict), set()
        for update in updates:
            for run in update["consumed"]:
                taken = take(live, run)
                ends = (min(taken, default=None), max(taken, default=None))
                held = ends == ((run.offset, run.leg, run.serial), run.last) and len(taken) == run.count
                yield held and sum(taken.values()) == run.amount, (party, update["key"], "consumed", run, taken)
            for run in update["created"]:
                if run.last != (run.offset, run.leg, run.serial + run.count - 1):
                    yield False, (party, update["key"], "created", run, "whose ids are not consecutive")
            for name, run, amount in contracts(update["created"]):
                if name in ever:
                    yield False, (party, "saw", name, "created twice")
                ever.add(name)
                live[pool_of(run)][name] = amount
    moved = Counter(leg.lot for _, legs in books.commits.values() for leg in legs if leg.lot and leg.kind != "issue")
    for lot, times in moved.items():
        yield times == 1, ("lot", lot, "was won", times, "times")


@promise("C5", "Contracts add up to the legs, nobody overdraws, and owner and issuer agree")
def books_balance(books):
    for holding, line in books.balances.items():
        yield min(balance for _, balance in line) >= 0, (holding, "went below nothing")
    for key, (_, legs) in books.commits.items():
        shown, change = books.shown[key], Counter()
        for side, sign in (("consumed", -1), ("created", 1)):
            runs = {run for update in shown.values() for run in update[side]}
            for run in runs:
                change[run.owner, run.instrument, bool(run.lot)] += sign * run.amount
                for party in (run.owner, ISSUER[run.instrument]):
                    if run not in shown.get(party, {side: []})[side]:
                        yield False, (key, party, "does not show", run)
        yield change == movements(legs), (key, "moved", change, "for", legs)
    for party, update in books.sightings():
        if update["status"] != "COMMITTED" and (update["consumed"] or update["created"]):
            yield False, (party, "shows an abort that moved something:", update)


@promise("C6", "No verdict counts after the decision timeout, and a silent confirmer means abort")
def timeouts(books):
    for _, told in books.ends:
        for party, update in told.items():
            yield (
                0 <= update["offset"] - update["requested_at"] <= books.timeout_at(update["requested_at"]),
                (party, update),
            )
    for halt in books.events["halt"]:
        for key in books.sent_during(halt) if halt["member"] else ():
            if key in books.commits and halt["member"] in {HOST[party] for party in parties_of(books.commits[key][1])}:
                yield books.first_seen[key] > halt["at"], (key, "committed during:", halt["episode"])


@promise("C7", "Nothing is sequenced after its expiry, and REFUSED comes only after it")
def expiry(books):
    for key, shown in books.shown.items():
        for update in shown.values() if key in books.trades else ():
            yield update["requested_at"] <= books.trades[key]["expires_at"], ("sequenced late:", update)
    for answer in books.events["answer"]:
        if answer["status"] == "REFUSED":
            yield answer["offset"] >= books.trades[answer["key"]]["expires_at"], ("refused early:", answer)


@promise("C8", "Every trade ends as committed, aborted or refused")
def every_trade_ends(books):
    last = {a["key"]: a["status"] for a in books.events["answer"] if a["at_least"] == books.end}
    for key in (key for key, trade in books.trades.items() if trade["way"] != "deal"):
        yield last.get(key) in FINAL, (key, "is", last.get(key), "after its expiry")


@promise("C9", "An abort for want of funds is true, and no honest trade is called malformed")
def true_reasons(books):
    for key, shown in books.ends:
        update, trade = shown.get(key.split("/")[0]), books.trades.get(key)
        if not (update and trade and trade["may_commit"]) or update["status"] != "ABORTED":
            continue
        held = update["code"] != "MALFORMED"
        if update["code"] == "INSUFFICIENT_FUNDS":
            held = False
            for legs in trade["terms"]:
                debits = Counter()
                for leg in legs:
                    debits[leg.sender, leg.instrument, bool(leg.lot)] += leg.amount * (leg.kind != "issue")
                span = update["requested_at"] - 1, update["offset"]
                held |= any(min(books.balances_between(holding, *span)) < due for holding, due in debits.items())
        yield held, (key, update["code"], "at", update["offset"], trade["terms"])


@promise("R1", "Updates come in offset order, and a resumed stream neither skips nor repeats")
def in_order(books):
    for batch in books.events["batch"]:
        offsets = [update["offset"] for update in batch["updates"]]
        held = offsets == sorted(offsets) and all(batch["after"] < offset <= batch["offset"] for offset in offsets)
        yield held and batch["offset"] >= batch["after"], (batch["party"], batch["after"], offsets, batch["offset"])


@promise("R2", "A party's history is the same at every replica, and after every restart and restore")
def one_history(books):
    for party in PARTIES:
        for stream in ["live"] + [f"closing {node}" for node in nodes_of(party)]:
            batches = books.streams.get((party, stream), [])
            reach = batches[-1]["offset"] if batches else 0
            goal = 1 if stream == "live" and not books.extended else books.end
            yield reach >= goal, (party, stream, "could be read only to", reach)
            seen = [update for batch in batches for update in batch["updates"]]
            expected = [update for update in books.history[party] if update["offset"] <= reach]
            if books.extended:  # A closing stream goes on from the offset that HISTORY_PRUNED gave it.
                expected = [u for b in batches for u in books.history_between(party, b["after"], b["offset"])]
            yield len(seen) == len(expected), (party, stream, "has", len(seen), "updates, not", len(expected))
            for one, other in zip(seen, expected):
                yield one == other, (party, stream, "showed", one, "where the closing history has", other)


@promise("R3", "Balances and pages of contracts reflect every commit up to their offset, and none after")
def reads_reflect_offset(books):
    for read, live in books.live_at(books.events["read"]):
        party, offset = read["party"], read["offsets"][0]

        def wanted(owner, instrument):
            return (ISSUER[instrument] if read["as_issuer"] else owner) == party and read["instrument"] in (
                "",
                instrument,
            )

        expected = [contract for contract in live if wanted(*contract[:2])]
        if read["what"] == "balances":
            counts = Counter((owner, instrument, bool(lot)) for owner, instrument, *_, lot in expected)
            expected = [
                (
                    *holding,
                    *(
                        n
                        for lots in (False, True)
                        for n in (books.balance((*holding, lots), offset), counts[*holding, lots])
                    ),
                )
                for holding in {holding[:2] for holding in counts}
            ]
        rows = sorted(map(tuple, read["rows"]))
        held = rows == sorted(expected) and set(read["offsets"]) == {offset}
        yield held, (read["node"], party, read["what"], "at", read["offsets"], "differ by", set(rows) ^ set(expected))


@promise("R4", "A trade's status reflects the offset that comes with it")
def status_reflects_offset(books):
    for answer in books.events["answer"]:
        if answer["status"]:
            update = books.shown.get(answer["key"], {}).get(answer["party"])
            expected = update if update and update["offset"] <= answer["offset"] else None
            if expected and is_bare(answer):
                expected = expected | {"legs": [], "consumed": [], "created": [], "pruned": answer["update"]["pruned"]}
            held = answer["update"] == expected and (not expected or answer["status"] == expected["status"])
            yield held, (answer, "but the history has", update)


@promise("R5", "A read is at the offset that was asked for, and a node's offset never goes back")
def offsets_hold(books):
    reports = defaultdict(list)
    for read in books.events["read"]:
        offset = read["offsets"][0]
        yield (
            offset >= read.get("at_least", 0) and offset == read.get("exactly", offset),
            (read["node"], read["at"], offset),
        )
        if "exactly" not in read:
            reports[read["node"]].append((read["at"], read["began"], offset))
    for answer in books.events["answer"]:
        if answer["status"] and answer["method"] == "GetTrade":
            yield answer["offset"] >= answer["at_least"], (answer,)
            reports[answer["node"]].append((answer["at"], answer["began"], answer["offset"]))
    for node, seen in reports.items():
        ends, highest = [], [0]
        for ended, began, offset in sorted(seen):
            before = highest[bisect.bisect_left(ends, began)]
            yield offset >= before, (node, "reported", offset, "at", ended, "after", before)
            ends.append(ended)
            highest.append(max(highest[-1], offset))


NO_CHANGE = {"limit": 0, "expires_at": 0, "began": 0}


class _Mandate:
    """What is known of one grantor's mandate, from sightings that are given in offset order.

    A change takes effect between the start of its call and the offset that it is answered with. One whose call failed
    may or may not have been made. Once anything newer has been seen, the old state may not be seen again.
    """

    def __init__(self, changes):
        self.changes, self.made, self.replaced = changes, NO_CHANGE, None

    def possible(self, offset):
        """The changes that may be in force at `offset`, each with the limit that it leaves."""
        answered = (c for c in self.changes if c["offset"] and c["offset"] < offset)
        self.made = max(answered, key=lambda c: c["offset"], default=NO_CHANGE)
        since = self.made.get("offset", 0) / 1e6
        found = [] if self.made is self.replaced else [self.made]
        found += [
            c for c in self.changes
            if c["error"] not in (None, *NEVER_SENT) and c["began"] < offset / 1e6 + 1 and c["at"] + LATE_MANDATE_S > since
        ]  # fmt: skip
        found += [c for c in self.changes if c["offset"] and c["began"] * 1e6 <= offset <= c["offset"]]
        return [(c, c["limit"] if offset <= c["expires_at"] else 0) for c in found]

    def saw(self, explanations):
        if explanations and not any(change is self.made for change in explanations):
            self.replaced = self.made
        return bool(explanations)


@promise("A1", "A mandate is judged as of the request: its limit, its expiry and its revocation")
def mandates(books):
    known = {p: _Mandate([c for c in books.events["mandate"] if c["grantor"] == p]) for p in BROKER_CLIENTS}
    sightings = [(listed["offset"] + 1, listed) for listed in books.events["listed"]]
    for key, shown in books.shown.items():
        update, trade = next(iter(shown.values())), books.trades.get(key)
        if trade and trade.get("narrow"):
            continue  # A7 judges these.
        if trade and key.startswith(BROKER) and trade["way"] == "sealed":
            sightings.append((update["requested_at"], update))
        elif update["code"] == "NO_MANDATE":
            yield False, (key, "was denied under a standing mandate")
    for offset, seen in sorted(sightings, key=lambda sighting: sighting[0]):
        if "grant" in seen:
            mandate = known[seen["grantor"]]
            possible = mandate.possible(offset)
            fits = [
                change
                for change, limit in possible
                if ([change["limit"], change["expires_at"]] == seen["grant"] if seen["grant"] else not limit)
            ]
            yield mandate.saw(fits), ("listed", seen, "under", possible)
            continue
        amount = sum(leg.amount for leg in books.trades[seen["key"]]["terms"][0])
        possible = {mandate: mandate.possible(offset) for mandate in known.values()}
        limits = [[limit for _, limit in own] for own in possible.values()]
        if seen["status"] == "COMMITTED":
            allowed = [m.saw([c for c, limit in own if limit >= amount]) for m, own in possible.items()]
            yield all(allowed), (seen["key"], "moved", amount, "under", limits)
        elif seen["code"] == "NO_MANDATE":
            causes = [(m, low) for m, own in possible.items() if (low := [c for c, limit in own if limit < amount])]
            if len(causes) == 1:
                causes[0][0].saw(causes[0][1])
            yield bool(causes), (seen["key"], "was denied", amount, "under", limits)


@promise("A2", "An instructed trade commits only if every side gave the same legs")
def instructions(books):
    for key, trade in books.trades.items():
        if not trade["may_commit"]:
            yield key not in books.commits, (key, "committed though a side was silent, or differed")


@promise("P1", "A party is shown exactly its own legs and contracts, even beside another on its node")
def own_view(books):
    for party, update in books.sightings():
        key, legs = update["key"], update["legs"]
        held = legs == view_of(party, legs)
        held &= all(party in (run.owner, ISSUER[run.instrument]) for run in update["consumed"] + update["created"])
        if key in books.trades:
            held &= any(party in books.involved(key, sent) for sent in books.trades[key]["terms"])
        if update["status"] == "COMMITTED" and key in books.commits and not update.get("bare"):
            held &= legs == view_of(party, books.commits[key][1])
        yield held, (party, "was shown", update)
