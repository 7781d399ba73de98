"""The promises that overload is never a pretext, and that work which was taken is not dropped."""

import bisect
import math
from collections import defaultdict

from promises import promise
from rules_causes import needs_of, struck_by
from rules_quotas import while_lowered
from world import HOST, MEMBER

SLOW_S = 0.2  # docs/protocol.md: a reader gets a pace at a line of 0.3 s, and a node waits 0.25 s for the leader.
BEFORE_S = 3  # A call can be held for 1.5 s, and a pace outlasts its cause for a moment.
COUNTS_S = 18  # docs/instructions.md: an overload counts for up to 16 s more. A report of it can be 2 s old.
TIME_ENOUGH_US = 2_000_000  # This check's own: a node that is heard has that long to send again what a leader lost.
REFUSALS = ("OVERLOADED", "QUOTA_EXCEEDED")


def _spans(books):
    """When each fault's episode began and ended, with the members that it struck, or None if it may touch all."""
    ends = [entry["at"] for entry in books.events["recovered"]]
    for fault in books.events["fault"]:
        yield fault["began"], next((at for at in ends if at > fault["at"]), math.inf), struck_by(fault) or None


@promise("F16", "OVERLOADED comes only while the log, or a node that the trade needs, is struck or behind")
def overloaded_for_a_reason(books):
    """A busy machine is a true overload. So a refusal is a breach only if no fault touched the trade, and each of its
    nodes took part in plain trades just then, none of which was slow."""
    spans = list(_spans(books))
    timed = [
        (trade["at"], books.first_seen[key] - trade["at"], needs_of(books, key))
        for key, trade in books.trades.items()
        if trade["way"] == "plain" and key in books.first_seen
    ]
    calls = books.events["answer"] + books.events["deal_call"] + books.events["cancel"]
    yield from ((True, ()) for call in calls if call["error"] != "OVERLOADED")
    refused = [(c, needs_of(books, c["key"]) | {HOST[c["party"]]}) for c in calls if c["error"] == "OVERLOADED"]
    for error in books.events["error"] + books.events["problem"]:
        if error["code"] == "OVERLOADED" and error.get("method") == "CancelInstruction":
            if not any(call["began"] <= error["at"] <= call["at"] for call in books.events["cancel"] if call["error"]):
                refused.append((error, {MEMBER[error["node"]]}))  # It names no trade, as with the probes of A5.
    for call, needs in refused:
        since = (call.get("began") or call["at"]) - BEFORE_S
        hits = [hit for began, ended, hit in spans if began <= call["at"] and since <= ended]
        struck = set().union(*filter(None, hits))
        start, stop = (bisect.bisect_left(timed, moment, key=lambda t: t[0]) for moment in (since, call["at"]))
        others = [(took, nodes) for _, took, nodes in timed[start:stop] if nodes & needs and not nodes & struck]
        quick = needs <= set().union(*(nodes for _, nodes in others)) and all(took < SLOW_S for took, _ in others)
        yield None in hits or needs & struck or not quick, ("its nodes were whole, and their trades quick:", call)


def turned_away(books):
    """The spans of time in which some call was stopped for overload, whether it was then refused or only held."""
    for error in books.events["error"] + books.events["problem"] + books.events["answer"]:
        if error.get("code") == "OVERLOADED" or error.get("error") == "OVERLOADED":
            yield error.get("began") or error["at"], error["at"]
    last = defaultdict(lambda: {"at": 0, "stops": 0})
    for page in (page for page in books.events["page"] if page.get("stops") is not None):
        if page["stops"] not in (0, last[page["node"]]["stops"]):
            yield last[page["node"]]["at"], page["at"]
        last[page["node"]] = page


def said_overloaded(books):
    """Each id that was said to have run out of time under overload, with the party that was told, and that time."""
    for (key, party), life in books.lives.items():
        if life[-1]["code"] == "OVERLOADED_UNTIL_DEADLINE":
            yield key, party, life[-1]["offset"] / 1e6
    for answer in books.events["answer"]:
        if answer.get("code") == "OVERLOADED_UNTIL_DEADLINE":
            yield answer["key"], answer["party"], books.trades[answer["key"]]["expires_at"] / 1e6


@promise("I19", "OVERLOADED_UNTIL_DEADLINE is said only if work was being turned away", wide=True)
def overloaded_until_the_deadline(books):
    """docs/instructions.md: a member that is down, paused or over its quota is not overloaded. One that is starved is."""
    spans = [*turned_away(books), *((it["began"], it["at"]) for it in books.events["starved"])]
    yield True, ()
    for key, party, deadline in set(said_overloaded(books)):
        held = any(began <= deadline + 2 and deadline - COUNTS_S <= ended for began, ended in spans)
        yield held, (party, "was told so of", key, "at", deadline, "though no call had been stopped for overload")


def _not_refused(books, method):
    """A call may wait for room, and so run out of time. Only the episodes with no other fault are judged."""
    faults = defaultdict(list)
    for fault in books.events["fault"]:
        faults[fault["began"]].append(fault)
    alone = {began for began, own in faults.items() if {fault["what"] for fault in own} == {"quota lowered"}}
    for call in books.events["over_quota"]:
        if call["method"] == method:
            yield call["error"] not in REFUSALS, (call,)
    for error in books.events["error"] + books.events["problem"]:
        if error.get("method") == method and while_lowered(books, "quota lowered", MEMBER[error["node"]], error):
            if max(began for began in faults if began < error["at"]) in alone:
                yield error["code"] not in REFUSALS, (error,)


@promise("Q3", "A cancellation is not refused for its member's quota")
def cancelled_over_quota(books):
    yield from _not_refused(books, "CancelInstruction")


@promise("Q4", "A change of mandates is not refused for its member's quota")
def revoked_over_quota(books):
    yield from _not_refused(books, "SetMandates")


def taken(books):
    """The answers with which a node took a whole trade, and said that it was on its way."""
    return [a for a in books.events["answer"] if (a["method"], a["status"]) == ("Submit", "PENDING")]


@promise("E9", "A trade that was answered PENDING reaches the log, unless its node crashes or its time runs out")
def pending_is_kept(books):
    """Its time has not run out if the same node took a later trade, and that was sequenced well before the expiry.

    `GetTrade` says UNKNOWN of whatever is not in the log yet, so that answer alone shows no loss.
    """
    starts, sequenced = defaultdict(list), defaultdict(list)
    for start in books.events["started"]:
        starts[start["node"]].append(start["at"])
    for answer in books.events["answer"]:
        if answer["method"] == "Submit" and not answer["error"] and (update := books.outcome(answer["key"])):
            if len(nodes := books.sent_to[answer["key"]]) == 1:
                sequenced[min(nodes)].append((books.trades[answer["key"]]["at"], update["requested_at"]))
    for answer in taken(books):
        key, node, expires_at = answer["key"], answer["node"], books.trades[answer["key"]]["expires_at"]
        restart = next((at for at in starts[node] if at > answer["began"]), math.inf)
        overtaken = not books.outcome(key) and any(
            answer["at"] < sent < restart and requested_at + TIME_ENOUGH_US < min(expires_at, restart * 1e6)
            for sent, requested_at in sequenced[node]
        )
        yield not overtaken, ("never sequenced, though its node's later trades were:", answer)
