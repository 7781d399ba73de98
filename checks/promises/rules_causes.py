"""The promises that an abort has the cause which its code names. The numbers are those of docs/promises.md."""

import bisect
from collections import defaultdict

from promises import promise
from world import HOST, MEMBER, NEVER

GENTLE = ("polite stop", "slow link", "stutter")  # These may cost time, but excuse no timeout by themselves.


def needs_of(books, key):
    return {HOST[party] for legs in books.trades[key]["terms"] for party in books.involved(key, legs)}


def struck_by(fault):
    """The members whose nodes a fault struck, or None if it may touch all. A cut with only members on one side strikes those."""
    sides = [{MEMBER.get(node) for node in side} for side in (fault["nodes"], fault.get("others")) if side is not None]
    return next((members for members in sides if None not in members), None)


def _faults(books):
    """Yields the first and last offset of each fault's episode, with the members that it struck, or None if it may touch all."""
    ends = [entry["at"] for entry in books.events["recovered"]]
    for fault in (fault for fault in books.events["fault"] if fault["what"] not in GENTLE):
        end = next((at for at in ends if at > fault["at"]), NEVER)
        yield books.offset_seen_by(fault["began"]), end * 1e6, struck_by(fault)


@promise("C10", "TIMED_OUT comes only if a fault, or a node that the trade needs, held it up")
def timed_out(books):
    """A busy machine holds nodes up too, so each must be shown to have kept up, by a *witness*: a trade that needed it,
    was sequenced once this one's wait for funds was over, and had committed by this one's deadline."""
    faults, witnesses = list(_faults(books)), defaultdict(list)
    for key, (update, legs) in books.commits.items():
        for member in {HOST[party] for party in books.involved(key, legs)}:
            witnesses[member].append((update["offset"], update["requested_at"]))

    def kept_up(member, after, deadline):
        start, stop = (bisect.bisect_left(witnesses[member], (offset,)) for offset in (after, deadline))
        return any(requested_at > after for _, requested_at in witnesses[member][start:stop])

    for key, shown in books.ends:
        update = next((update for update in shown.values() if update["code"] == "TIMED_OUT"), None)
        if not update or key not in books.trades:
            yield True, ()
            continue
        asked, deadline, needs = update["requested_at"], update["offset"], needs_of(books, key)
        struck = any(a <= deadline and asked <= b and (hit is None or hit & needs) for a, b, hit in faults)
        slow = not all(kept_up(member, (asked + deadline) // 2, deadline) for member in needs)
        yield struck or slow, ("timed out with no fault on, while all of its nodes confirmed later trades:", update)


@promise("C11", "INSTRUCTION_MISMATCH comes only if somebody instructed otherwise, cancelled, or was too late")
def mismatched(books):
    calls, cancelled = defaultdict(list), {cancel["key"] for cancel in books.events["cancel"]}
    for call in books.events["deal_call"]:
        calls[call["key"]].append(call)

    def has_cause(key, requested_at=NEVER):
        trade, own = books.trades[key], calls[key]
        forms = {form for call in own for form in call["when"]}
        lapsed = any(time < requested_at for call in own for time in call["when"].values())
        mandated = any(call["method"] == "Submit" for call in own)
        return not trade["may_commit"] or key in cancelled or len(forms) > 1 or lapsed or mandated

    for key, shown in books.ends:
        update = next((update for update in shown.values() if update["code"] == "INSTRUCTION_MISMATCH"), None)
        if key in books.trades:
            yield not update or has_cause(key, update["requested_at"]), ("all had agreed, but", update)
    for call in books.events["answer"] + books.events["deal_call"]:
        if call["error"] == "INSTRUCTION_MISMATCH":
            yield has_cause(call["key"]) or "muddle" in books.trades[call["key"]], ("all had agreed, but", call)
