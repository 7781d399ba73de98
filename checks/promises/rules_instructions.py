"""The promises of docs/instructions.md. A deal is one id of one coordinator, with all of its attempts."""

from collections import Counter, defaultdict
from itertools import pairwise

from promises import promise
from world import FINAL_STATES, HISTORY_S, MUCH_LATER_S

MOST_ATTEMPTS = 100
LAST_WORDS = ("", "INSTRUCTION_MISMATCH", "LOT_LABEL_TAKEN")  # No attempt follows a commit, or one of these.


def _sides(deal):
    return {party for leg in deal["terms"][0] for party in (leg.sender, leg.receiver)}


def _taken(books):
    """For each deal, the calls of its first round that a node answered without an error."""
    taken = defaultdict(list)
    for call in books.events["deal_call"]:
        if not call["error"] and not call["again"]:
            taken[call["key"]].append(call)
    return taken


def _given(books):
    """For each (deal, party), the calls that it made, whatever came of them."""
    given = defaultdict(list)
    for call in books.events["deal_call"]:
        given[call["key"], call["party"]].append(call)
    return given


def _time(call):
    return max(call["when"].values())


def _claims(books):
    """For each (deal, party), the statuses which showed that it had given a settle-by time, or cancelled."""
    claims = defaultdict(list)
    for seen in books.events["instruction"]:
        if seen["settle_by"] or seen["cancelled"] or seen["state"] == "CANCELLED":
            claims[seen["key"], seen["party"]].append(seen)
    return claims


def _given_again(books):
    """The one exception to finality: it had no settle-by time, lapsed, was not cancelled, and came again with a later time."""
    claims, latest = _claims(books), Counter()
    for call in books.events["deal_call"]:
        latest[call["key"]] = max(latest[call["key"]], _time(call))

    def excepted(seen):
        claimed = any(claim["offset"] <= seen["offset"] for claim in claims[seen["key"], seen["party"]])
        return seen["state"] == "EXPIRED" and 0 < seen["expires_at"] < latest[seen["key"]] and not claimed

    return excepted


def _changed_nothing(call, cancels):
    """CANCELLED can also end a call that had been taken, but only one that was open when its own party cancelled."""
    if call["error"] != "CANCELLED":
        return call["error"] == "ID_CONFLICT"
    done = any(not cancel["error"] and cancel["at"] < call["began"] for cancel in cancels)
    return done or not any(cancel["began"] < call["at"] for cancel in cancels)


@promise(
    "I1", "An instruction settles at most once, and an attempt begins only when all before it have aborted", wide=True
)
def at_most_once(books):
    for key in books.deals:
        trades = books.trades_of.get(key, [])
        commits = [update["key"] for update in trades if update["status"] == "COMMITTED"]
        yield len(commits) <= 1, (key, "settled as", commits)
        attempts = [update for update in trades if "~" in update["key"]]
        for before, after in pairwise(attempts):
            held = before["status"] == "ABORTED" and before["offset"] <= after["requested_at"]
            yield (
                held and len(attempts) <= MOST_ATTEMPTS,
                (after["key"], "began at", after["requested_at"], "after", before),
            )


@promise("I2", "A cancellation that succeeds is never followed by a settlement, and TOO_LATE is true", wide=True)
def cancelling(books):
    for cancel in books.events["cancel"]:
        trades = books.trades_of.get(cancel["key"], [])
        if not cancel["error"]:
            yield (
                not books.settled(cancel["key"]),
                ("settled, and yet cancelled:", cancel, books.settled(cancel["key"])),
            )
        elif cancel["error"] == "TOO_LATE":
            ended = any("~" not in update["key"] or update["code"] in LAST_WORDS for update in trades)
            yield ended or len(trades) == MOST_ATTEMPTS, ("no trade got there first:", cancel, trades)


@promise(
    "I3", "Settled, failed, cancelled and expired are final, and so is the outcome that a caller was given", wide=True
)
def final_states(books):
    first, given_again = {}, _given_again(books)
    for seen in sorted(books.events["instruction"], key=lambda seen: seen["offset"]):
        own = seen["key"], seen["party"]
        if own in first and seen["offset"] > first[own]["offset"]:
            yield seen["state"] == first[own]["state"], (seen, "after", first[own])
        if given_again(seen):
            settled = books.settled(seen["key"])
            yield not settled or settled["requested_at"] > seen["offset"], (seen, "but", settled)
        elif seen["state"] in FINAL_STATES:
            first.setdefault(own, seen)
            held = bool(books.settled(seen["key"])) == (seen["state"] == "SETTLED")
            yield held, (seen, "but the trades are", books.trades_of.get(seen["key"]))
    for call in books.events["deal_call"]:
        if call["status"] in ("COMMITTED", "ABORTED"):
            held = bool(books.settled(call["key"])) == (call["status"] == "COMMITTED")
            yield held, (call, "but the trades are", books.trades_of.get(call["key"]))


@promise(
    "I4", "Nothing settles after the earliest settle-by time, or without every side and the coordinator", wide=True
)
def in_time(books):
    given, cancels = _given(books), defaultdict(list)
    for cancel in books.events["cancel"]:
        cancels[cancel["key"], cancel["party"]].append(cancel)
    for key, deal in books.deals.items():
        for update in books.trades_of.get(key, ()):
            if deal["plot"] == "mandates too" and "~" not in update["key"]:
                continue  # It needs no instruction.
            form = "settle_by" if "~" in update["key"] else "expires_at"
            needed = [(key.split("/")[0], "Coordinate")]
            needed += [(side, "Instruct") for side in _sides(deal) if update["status"] == "COMMITTED"]
            for party, method in needed:
                calls = [
                    c
                    for c in given[key, party]
                    if c["method"] == method and not _changed_nothing(c, cancels[key, party])
                ]
                latest = max((call["when"].get(form, 0) for call in calls), default=0)
                yield (
                    update["requested_at"] <= latest,
                    (update["key"], update["requested_at"], party, "allowed", latest),
                )


@promise("I5", "With a settle-by time, the nodes see a matched and funded instruction through by themselves", wide=True)
def seen_through(books):
    taken, end = _taken(books), books.events["deals_closed"][0]["offset"]
    for key, deal in books.deals.items():
        handed_in = {(call["party"], call["method"]) for call in taken[key]}
        if deal["plot"] == "left alone" and len(handed_in) == len(_sides(deal)) + 1:
            debits = Counter()
            for leg in deal["terms"][0]:
                debits[leg.sender, leg.instrument, False] += leg.amount * (leg.kind != "issue")
            short = any(books.balance(holding, end) < due for holding, due in debits.items())
            trades = books.trades_of.get(key, [])
            held = books.settled(key) or short or len(trades) == MOST_ATTEMPTS
            yield held, (key, deal["terms"][0], "is funded and unsettled after", [update["code"] for update in trades])


@promise("I6", "An instruction's state and attempts reflect the offset that comes with them", wide=True)
def state_reflects_offset(books):
    for seen in books.events["instruction"]:
        key, offset = seen["key"], seen["offset"]
        settled = books.settled(key)
        if seen["state"] == "SETTLED" or (seen["legs"] and settled):
            yield (seen["state"] == "SETTLED") == bool(settled and settled["offset"] <= offset), (seen, "but", settled)
        for trade_id, status, requested_at, decided_at in seen["attempts"]:
            update = next(iter(books.shown.get(f"{key.split('/')[0]}/{trade_id}", {}).values()), None)
            if not update or status == "PENDING":
                held = update and requested_at == update["requested_at"] <= offset
                held = held and (update["offset"] > offset or update["status"] == "ABORTED")
            else:
                held = status == update["status"] and decided_at <= offset
                held &= status != "COMMITTED" or decided_at == update["offset"]
            yield held, (seen, "but the history has", update)


@promise("I7", "An allegement has only the legs between the two, and nobody is told that another is short", wide=True)
def alleged_in_private(books):
    for seen in books.events["allegement"]:
        trade, two = books.trades[seen["key"]], {seen["party"], seen["by"]}
        between = sorted(leg.memo for leg in trade["terms"][0] if {leg.sender, leg.receiver} == two)
        memos = sorted(leg.memo for leg in seen["legs"])
        concerned = between or seen["key"].split("/")[0] == seen["party"]
        yield concerned and memos in ([], between) and seen["by"] in _sides(trade), (seen, "of", trade["terms"][0])
    for seen in books.events["instruction"]:
        party, legs = seen["party"], books.trades[seen["key"]]["terms"][0]
        held = seen["of"] == party and all(party in (leg.sender, leg.receiver) for leg in seen["legs"])
        held &= party in books.involved(seen["key"], legs)
        sends = {leg.instrument for leg in legs if leg.sender == party}
        for kind, who, instrument in seen["waiting_for"]:
            held &= (who in ("", party) and instrument in sends) if kind == "FUNDS" else not instrument
        yield held, (seen, "of", legs)


@promise("I8", "A party that gives a settle-by time, or cancels, has claimed the id for ever", wide=True)
def claimed(books):
    claims = _claims(books)
    for (key, _), (claim, *_) in claims.items():
        yield key not in books.commits, (key, "committed under the id itself, in spite of", claim)
    for call in books.events["deal_call"]:
        key = call["key"]
        if "settle_by" in call["when"]:
            if call["method"] == "Instruct" and call["status"] == "PENDING":
                yield key not in books.commits, (key, "committed under the id itself, in spite of", call)
        elif call["method"] != "Submit":
            if any(c["node"] == call["node"] and c["at"] < call["began"] for c in claims.get((key, call["party"]), ())):
                retried = call["status"] == "ABORTED" and key in books.shown
                yield call["error"] or retried or call["status"] == "REFUSED", ("taken after the claim:", call)
    for asked in books.events["unknown_instruction"]:
        known = any(claim["offset"] <= asked["at_least"] for claim in claims.get((asked["key"], asked["party"]), ()))
        yield not known, ("a claim was forgotten:", asked)


@promise("I9", "An instruction without a settle-by time that has lapsed unused can be given again", wide=True)
def given_again(books):
    """A fault can fail any one call, so this asks only that more are taken than refused, both at once and much later."""
    lapsed, claims, given, answers = {}, _claims(books), _given(books), defaultdict(Counter)
    for seen in books.events["instruction"]:
        if seen["state"] == "EXPIRED" and seen["expires_at"] and (seen["key"], seen["party"]) not in claims:
            lapsed.setdefault((seen["key"], seen["party"]), seen["at"])
    for own, since in lapsed.items():
        for call in given[own]:
            if call["method"] == "Instruct" and "expires_at" in call["when"] and call["began"] > since:
                waited = call["began"] - since
                when = "at once" if waited < 1 else "much later" if waited > MUCH_LATER_S / 2 else None
                answers[when][call["status"] or call["error"]] += 1
    for when in ("at once", "much later"):
        if sum(answers[when].values()) >= 3:
            yield answers[when]["PENDING"] or answers[when]["COMMITTED"], ("given again", when, dict(answers[when]))
            taken = answers[when]["PENDING"] + answers[when]["COMMITTED"]
            yield taken > answers[when]["REFUSED"], ("mostly refused", when, dict(answers[when]))


@promise("I11", "A cancellation finds an instruction that has been confirmed, at either replica", wide=True)
def found(books):
    """Only those that are too young for any node to have pruned."""
    given = _given(books)
    for cancel in books.events["cancel"]:
        confirmed = (
            c for c in given[cancel["key"], cancel["party"]] if (c["method"], c["status"]) == ("Instruct", "PENDING")
        )
        if any(
            call["at"] < cancel["began"] and cancel["at"] < call["began"] + min(HISTORY_S.values())
            for call in confirmed
        ):
            yield cancel["error"] != "UNKNOWN_INSTRUCTION", (cancel,)
