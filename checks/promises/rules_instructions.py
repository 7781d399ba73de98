"""The promises of docs/instructions.md. A deal is one id of one coordinator, with all of its attempts."""

from collections import Counter, defaultdict
from itertools import pairwise

from promises import promise
from world import FINAL_STATES

MOST_ATTEMPTS = 100


def _sides(deal):
    return {party for leg in deal["terms"][0] for party in (leg.sender, leg.receiver)}


def _taken(books):
    """For each deal, the calls of its first round that a node answered without an error."""
    taken = defaultdict(list)
    for call in books.events["deal_call"]:
        if not call["error"] and not call["again"]:
            taken[call["key"]].append(call)
    return taken


def _claims(books):
    """For each (id, party), the statuses which showed an instruction or a stored coordination of its own."""
    claims = defaultdict(list)
    for seen in books.events["instruction"]:
        if seen["state"] != "ALLEGED":
            claims[seen["key"], seen["party"]].append(seen)
    return claims


def under_mandates(books):
    """For the ids that were both submitted and instructed, and whose receipt was read: whether the `Submit` committed."""
    return {receipt["key"]: not receipt["instructed"] for receipt in books.events["deal_receipt"]}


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
        settled, attempts = books.settled(key), sorted(books.attempts.get(key, {}).items())
        commits = {update["offset"] for update in books.shown.get(key, {}).values() if update["status"] == "COMMITTED"}
        commits |= {a["offset"] for _, told in attempts for a in told.values() if a["status"] == "COMMITTED"}
        yield len(commits) <= bool(settled), (key, "settled at", commits, "and its update is", settled)
        times = sorted({at for at, _ in attempts} | ({settled["requested_at"]} if settled else set()))
        for before, after in pairwise(times):
            told = books.attempts[key].get(before, {})
            held = told and all(a["status"] == "ABORTED" and a["offset"] <= after for a in told.values())
            yield held and len(times) <= MOST_ATTEMPTS, (key, "began an attempt at", after, "after", before, told)


@promise("I2", "A cancellation that succeeds is never followed by a settlement, and TOO_LATE is true", wide=True)
def cancelling(books):
    for cancel in books.events["cancel"]:
        if not cancel["error"]:
            yield (
                not books.settled(cancel["key"]),
                ("settled, and yet cancelled:", cancel, books.settled(cancel["key"])),
            )
        elif cancel["error"] == "TOO_LATE":
            held = books.outcome(cancel["key"]) or books.held_back(cancel["key"], cancel["party"])
            yield held, ("no trade got there first:", cancel)


@promise(
    "I3", "Settled, failed, cancelled and expired are final, and so is the outcome that a caller was given", wide=True
)
def final_states(books):
    first = {}
    for seen in sorted(books.events["instruction"], key=lambda seen: seen["offset"]):
        own = seen["key"], seen["party"]
        if own in first and seen["offset"] > first[own]["offset"]:
            yield seen["state"] == first[own]["state"], (seen, "after", first[own])
        if seen["state"] in FINAL_STATES:
            first.setdefault(own, seen)
            held = bool(books.settled(seen["key"])) == (seen["state"] == "SETTLED")
            yield held, (seen, "but its outcome is", books.outcome(seen["key"]))
    for call in books.events["deal_call"]:
        settled = books.settled(call["key"])
        if call["status"] in ("COMMITTED", "ABORTED"):
            yield bool(settled) == (call["status"] == "COMMITTED"), (call, "but", books.outcome(call["key"]))
        elif call["status"] == "REFUSED" and settled:  # Only a send with a later time can have done that.
            yield settled["requested_at"] > max(call["when"].values()), (call, "but", settled)


@promise(
    "I4", "Nothing settles after the earliest settle-by time, or without every side and the coordinator", wide=True
)
def in_time(books):
    cancels, submitted = defaultdict(list), under_mandates(books)
    for cancel in books.events["cancel"]:
        cancels[cancel["key"], cancel["party"]].append(cancel)

    def latest(key, party, method, form):
        calls = (c for c in books.calls[key, party] if not _changed_nothing(c, cancels[key, party]))
        return max((call["when"].get(form, 0) for call in calls if call["method"] == method), default=0)

    for key, told in books.ends:
        if key not in books.deals:
            continue
        update, coordinator = next(iter(told.values())), key.split("/")[0]
        needed = [(coordinator, "Coordinate")]
        needed += [(side, "Instruct") for side in _sides(books.deals[key]) if update["status"] == "COMMITTED"]
        forms = ["settle_by", "expires_at"] if told is books.shown.get(key) else ["settle_by"]
        allowed = [min(latest(key, party, method, form) for party, method in needed) for form in forms]
        if told is books.shown.get(key) and submitted.get(key, True):  # It needs no instruction.
            allowed.append(latest(key, coordinator, "Submit", "expires_at"))
        yield update["requested_at"] <= max(allowed), (key, update["requested_at"], "was allowed until", allowed)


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
            attempts = books.attempts.get(key, {})
            held = books.settled(key) or short or len(attempts) == MOST_ATTEMPTS
            yield held, (key, deal["terms"][0], "is funded and unsettled after", attempts)


@promise("I6", "An instruction's state and attempts reflect the offset that comes with them", wide=True)
def state_reflects_offset(books):
    for seen in books.events["instruction"]:
        key, offset = seen["key"], seen["offset"]
        settled = books.settled(key)
        if seen["state"] == "SETTLED" or (seen["state"] != "ALLEGED" and settled):
            yield (seen["state"] == "SETTLED") == bool(settled and settled["offset"] <= offset), (seen, "but", settled)
        if seen["state"] == "ALLEGED":
            continue
        update, known = books.shown.get(key, {}).get(seen["party"]), books.attempts.get(key, {})
        for attempt in seen["attempts"]:
            asked, status = attempt["requested_at"], attempt["status"]
            last = update if update and update["requested_at"] == asked else known[asked][seen["party"]]
            held = asked <= offset and attempt["id"] == key.split("/")[1]
            if status == "PENDING":
                held &= last["status"] in ("PENDING", "ABORTED") or last["offset"] > offset
            else:
                held &= status == last["status"] and attempt["offset"] == last["offset"] <= offset
                held &= status != "COMMITTED" or last is update
            yield held, (seen, "but that attempt ended as", last)
        due = {asked for asked, told in known.items() if asked <= offset and seen["party"] in told}
        due |= {settled["requested_at"]} if seen["state"] == "SETTLED" and seen["settle_by"] and settled else set()
        yield [attempt["requested_at"] for attempt in seen["attempts"]] == sorted(due), (seen, "but there were", due)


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
        for kind, who, instrument, _ in seen["waiting_for"]:
            if kind == "SUSPENDED":
                held &= instrument in ("", *(leg.instrument for leg in seen["legs"]))
            else:
                held &= (who in ("", party) and instrument in sends) if kind == "FUNDS" else not instrument
        yield held, (seen, "of", legs)


@promise("I8", "A party that instructs or coordinates has claimed the id for ever", wide=True)
def claimed(books):
    claims, submitted = _claims(books), under_mandates(books)
    for (key, _), seen in claims.items():
        for claim in seen if key in submitted else ():
            # One that is to fail at once gets the outcome of a trade that came first.
            came_later = not claim["settle_by"] and claim["offset"] >= books.settled(key)["requested_at"]
            yield came_later or not submitted[key], (key, "committed under mandates, in spite of", claim)
    for call in books.events["deal_call"]:
        key, (form,) = call["key"], call["when"]
        if key in submitted and (call["method"], call["status"]) == ("Instruct", "PENDING"):
            came_later = form == "expires_at" and call["offset"] >= books.settled(key)["requested_at"]
            yield came_later or not submitted[key], (key, "committed under mandates, in spite of", call)
        for claim in claims.get((key, call["party"]), ()):
            other = call["method"] == "Submit" or not claim[form] or claim["state"] == "CANCELLED"
            if other and claim["node"] == call["node"] and claim["at"] < call["began"]:
                # A trade that was sent before the claim was known is rejected, and its retry is told how it stands.
                end = form == "expires_at" and books.outcome(key)
                in_flight = end and end["status"] == "ABORTED" and end["requested_at"] <= (call["offset"] or 0) < end["offset"]
                retried = end and call["status"] == "ABORTED" or in_flight and call["status"] == "PENDING"
                yield call["error"] or retried, ("taken after the claim:", call, claim)
                break
    for asked in books.events["unknown_instruction"]:
        known = any(claim["offset"] <= asked["at_least"] for claim in claims.get((asked["key"], asked["party"]), ()))
        yield not known, ("a claim was forgotten:", asked)


@promise("I9", "An instruction that has expired cannot be given again, and a caller is told so", wide=True)
def not_given_again(books):
    """An old build says PENDING of a coordination that it only holds. Those of an upgrade run are passed over."""
    upgraded = next((it["at"] for it in books.events["expected"] if "`govern upgrade`" in it["what"]), 0)
    for (key, party), seen in _claims(books).items():
        since = min((claim["offset"] for claim in seen if claim["state"] == "EXPIRED"), default=None)
        for call in books.calls[key, party] if since else ():
            is_held = call["at"] < upgraded and (call["method"], call["status"], call["wait"]) == ("Coordinate", "PENDING", False)
            if call["status"] and call["offset"] >= since and not is_held:
                aborted = call["status"] == "ABORTED" and books.outcome(key)
                yield call["status"] == "REFUSED" or aborted, (call, "though it had expired by", since)


@promise("I10", "`GetTrade` follows the instruction, and never refuses an id that has settled or still can", wide=True)
def as_a_trade(books):
    waiting = {own: seen for own, seen in _claims(books).items() if seen[0]["settle_by"]}
    for asked in books.events["deal_status"]:
        key, party, offset, status = (asked[name] for name in ("key", "party", "offset", "status"))
        update, state = books.shown.get(key, {}).get(party), books.state_at(key, party, offset)
        coordinator = key.split("/")[0]
        if update and update["offset"] <= offset:
            held = status == update["status"]
        elif (state in ("EXPIRED", "CANCELLED") and (key, party) in waiting) or (
            state == "FAILED" and books.held_back(key, party)
        ):
            in_flight = update and update["requested_at"] <= offset  # Another trade, which can only abort.
            passed = party == coordinator and offset >= asked["expires_at"]
            held = status == ("PENDING" if in_flight else "REFUSED" if passed else "UNKNOWN")
            if status == "REFUSED" and party == coordinator and not books.settled(key):  # Its own call has closed the id.
                calls = (c for c in books.calls[key, party] if (c["method"], c["status"]) == ("Coordinate", "REFUSED"))
                held |= any(call["offset"] <= offset for call in calls)
        elif state and (key, party) in waiting:
            held = status == {"SETTLED": "COMMITTED", "FAILED": "ABORTED"}.get(state, "PENDING")
        elif state and state not in FINAL_STATES:
            held = status in ("UNKNOWN", "PENDING")
        elif party not in (coordinator, *_sides(books.deals[key])) and only_waits(books, key):
            held = status == "UNKNOWN"
        else:
            held = status not in ("COMMITTED", "ABORTED")
        yield held, (asked, "while it was", state, "and its update is", update)


def only_waits(books, key):
    """Whether the coordinator gave nothing but settle-by times, so that every request under the id is an attempt."""
    calls = books.calls[key, key.split("/")[0]]
    return key in books.deals and not any(
        c["method"] != "Instruct" and "expires_at" in c["when"] and c["error"] != "ID_CONFLICT" for c in calls
    )


@promise("I11", "A cancellation finds an instruction that has been confirmed, at either replica", wide=True)
def found(books):
    for cancel in books.events["cancel"]:
        calls = (c for c in books.calls[cancel["key"], cancel["party"]] if c["at"] < cancel["began"])
        if any((call["method"], call["status"]) == ("Instruct", "PENDING") for call in calls):
            yield cancel["error"] != "UNKNOWN_INSTRUCTION", (cancel,)


@promise(
    "I12", "No party, and no issuer, sees an id aborted that later commits, nor an attempt as an update", wide=True
)
def never_aborted_first(books):
    told = [(party, update["key"], update["status"], update["code"]) for party, update in books.sightings()]
    told += [(p["party"], u["key"], u["status"], u["code"]) for p in books.events["newest"] for u in p["updates"]]
    for entry in books.events["deal_call"] + books.events["deal_status"]:
        told.append((entry["party"], entry["key"], entry["status"], None))
    for party, key, status, code in told:
        if key in books.deals and status == "ABORTED":
            last_word = code == "LOT_LABEL_TAKEN" or len(books.attempts.get(key, ())) == MOST_ATTEMPTS
            yield not books.settled(key), (party, "saw", key, "aborted, but", books.settled(key))
            yield last_word or not only_waits(books, key), (party, "saw an attempt of", key, "as its outcome:", code)
        elif key in books.deals:
            yield True, ()
