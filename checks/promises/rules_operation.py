"""The promises about secrecy, tokens, errors and faults. The numbers are those of checks/promises/PROMISES.md."""

import math
import re
from collections import defaultdict
from pathlib import Path

from promises import expected, promise
from world import HOST, MEMBER, NEVER_SENT, PARTICIPANTS, stakeholders

ERRORS_PAGE = Path(__file__).resolve().parents[2] / "docs/integrate/errors.md"
# If its deadline passes as an error arrives, the check's gRPC library keeps the trailer but writes the rest itself.
OWN_DEADLINE = ("DEADLINE_EXCEEDED", "Stream removed (Deadline Exceeded)")
NODE_AWAY = ("grpc:UNAVAILABLE", "grpc:DEADLINE_EXCEEDED", "grpc:CANCELLED", "NOT_READY")
NOT_TAKEN = (*NEVER_SENT, "UNAUTHENTICATED")  # The last meets a call as its stream's token runs out.


def documented_errors():
    rows = re.findall(r"(?m)^\| `(\w+)` \| (yes|no) \| (\w+) \|", ERRORS_PAGE.read_text())
    return {code: (retry == "yes", status.upper()) for code, retry, status in rows}


def _memo_hosts(books):
    """The secret that a trade's sides share counts as a memo of theirs."""
    legs = (leg for trade in books.trades.values() for terms in trade["terms"] for leg in terms)
    hosts = {leg.memo: {HOST[party] for party in stakeholders(leg)} for leg in legs if len(leg.memo) == 24}
    for trade in books.trades.values():
        for party, (_, secret) in trade.get("named", {}).items():
            hosts.setdefault(secret, set()).add(HOST[party])
    return hosts


@promise("P2", "A memo is only on its stakeholders' nodes: on no other disk, and in no other memory")
def canaries(books):
    hosts, searches = _memo_hosts(books), books.events["search"]
    for search in searches:
        memos = [text for text in search["found"] if text in hosts]
        for memo in memos:
            yield MEMBER.get(search["node"]) in hosts[memo], (memo, "is on the", search["place"], "of", search["node"])
        yield True, ()
    for node in PARTICIPANTS:
        for place in ("disk", "memory"):
            own = [s for s in searches if (s["node"], s["place"]) == (node, place)]
            yield (
                any(text in hosts for s in own for text in s["found"]),
                ("the search is blind on the", place, "of", node),
            )


@promise("P3", "Sequencers, mediators and the object store hold no trade id and no party's name")
def blind_services(books):
    for search in books.events["search"]:
        if search["node"] not in PARTICIPANTS:
            found = search["names"] + search["found"]
            yield not found, ("the", search["place"], "of", search["node"], "holds", len(found), "such as", found[:8])


@promise("P4", "A trade's id reaches only the nodes of its parties, and no memo reaches a log or an error")
def nothing_spills(books):
    memos = _memo_hosts(books)
    told = {
        key.split("/")[1]: {HOST[party] for legs in trade["terms"] for party in books.involved(key, legs)}
        for key, trade in books.trades.items()
    }
    for search in books.events["search"]:
        for text in search["found"] if search["node"] in PARTICIPANTS else ():
            if text in told:
                asked = MEMBER[search["node"]] in books.asked_at[text]
                yield asked or MEMBER[search["node"]] in told[text], ("id", text, "is on", search["node"])
            else:
                yield search["place"] != "log", ("memo", text, "is in the log of", search["node"])
    for error in books.events["error"] + books.events["problem"]:
        yield not any(text in memos for text in re.findall("[A-Z2-7]{24}", error["message"])), (error,)


@promise("A3", "A call needs a good token of that node, which names the party and the right")
def tokens(books):
    for probe in books.events["probe"]:
        if probe["group"] == "token" and probe["got"] not in NODE_AWAY:
            yield probe["got"] in probe["expected"], (probe["name"], "got", probe["got"], "not", probe["expected"])


@promise("A4", "A change of mandates takes effect at most once, and never after its expiry")
def late_mandates(books):
    for probe in books.events["late_mandate"]:
        yield probe["settled"] == probe["later"], ("a grant took effect after it had been listed as absent:", probe)


@promise("E1", "Every error has its documented code, gRPC status and retry flag")
def errors(books):
    documented = documented_errors()
    for error in books.events["error"]:
        retryable, status = documented.get(error["code"], (None, None))
        as_sent = error["status"].replace("_", "") == status and error["message"].startswith(error["code"])
        as_sent |= (error["status"], error["message"]) == OWN_DEADLINE
        yield as_sent and error["retryable"] == retryable and error["code"] != "INTERNAL", (error,)


@promise("E2", "The stated limits hold, and a call that is turned away does not use up its id")
def limits(books):
    for probe in books.events["probe"]:
        if probe["group"] == "limit":
            yield probe["got"] in probe["expected"], (probe["name"], "got", probe["got"], "not", probe["expected"])
    sends = defaultdict(list)
    for answer in books.events["answer"]:
        if answer["terms"] is not None:
            sends[answer["key"]].append(answer)
    for key, answers in sends.items():
        if any(answer["error"] in NOT_TAKEN for answer in answers):
            first = min((a["began"] for a in answers if a["error"] not in NOT_TAKEN), default=None)
            past = books.offset_seen_by(first) if first else math.inf
            held = all(update["requested_at"] > past for update in books.shown.get(key, {}).values())
            yield held, (key, "was sequenced, though every send until then was told that it had not gone out", answers)


@promise("E3", "A time that cannot be meant gets INVALID_TIME. Zero and an early lower bound stay valid")
def times(books):
    for probe in books.events["probe"]:
        if probe["group"] == "time":
            yield probe["got"] in probe["expected"], (probe["name"], "got", probe["got"], "not", probe["expected"])


@promise("F1", "Trades go on without one sequencer, one mediator, one replica, or the object store")
def goes_on(books):
    for entry in books.events["went_on"]:
        yield entry["took"] is not None, ("nothing committed during:", entry["episode"])


@promise("F2", "Without a safe majority of sequencers, or without a mediator, nothing commits")
def halts(books):
    for halt in books.events["halt"]:
        for key in () if halt["member"] else books.sent_during(halt):
            held = key not in books.commits or books.first_seen[key] > halt["at"]
            yield held, (key, "committed during:", halt["episode"])


def _hung_up_on(books, entry):
    """The sequencers hang up on a member whose keys are rotated. If it cannot dial again, it must say that instead.

    The command then waits for that member, so it is the rotation's offset that tells when it was made."""
    began = max(fault["at"] for fault in books.events["fault"] if fault["at"] < entry["at"])
    health, rotation = entry["health"] or {}, ["rotate-keys", MEMBER.get(entry["node"])]
    changes = [change for change in books.events["governed"] if change["words"][:2] == rotation and began < change["at"]]
    rotated = any(health.get("offset", 0) <= int(change["offset"] or -1) < entry["at"] * 1e6 for change in changes)
    return entry["words"] == "leader" and rotated and health.get("waiting_for") == "a sequencer"


def _asked_for_an_operator(books, entry):
    """A node names a damaged backup only if it may restore that. S5 holds the other case to a rotation of its keys."""
    waits = ((wait["episode"], wait["node"]) for wait in books.events["vouched"])
    return entry["words"] == "member-" and (entry["episode"], entry["node"]) in waits


@promise("F3", "A node that cannot go on says so in its health check, and what it waits for")
def health(books):
    for halt in books.events["halt"]:
        states = {node: state for node, state in halt["health"].items() if state}
        for node, state in states.items():
            stuck = halt["must_say"] and halt["member"] in (None, MEMBER.get(node))
            held = state["ready"] == (state["http"] == 200) == (not state["waiting_for"])
            yield held and not (stuck and state["ready"]), (halt["episode"], node, state)
    for entry in books.events["said"]:
        yield (
            entry["took"] is not None or _hung_up_on(books, entry) or _asked_for_an_operator(books, entry),
            (entry["episode"], entry["node"], "never said", entry["words"], entry["health"]),
        )


@promise("F4", "When a fault ends, every node comes back by itself, from an empty, old or damaged disk too")
def recovers(books):
    for entry in books.events["recovered"]:
        yield entry["took"] is not None, ("after", entry["episode"], "not ready:", entry["unready"])
    for entry in books.events["exited"]:
        replaced = entry["node"] == "old-machine" and "SEQUENCER_REPLACED" in " ".join(entry["said"])  # See G13.
        yield replaced, (entry["node"], "ended by itself:", entry["said"])


@promise("F8", "A node that gets SIGTERM ends by itself, and another replica goes on in its place")
def stopped_politely(books):
    yield from expected(books, "F8")


@promise("F9", "A sequencer that is slow or stutters says so and gives way, and clears the alarm afterwards")
def limps(books):
    yield from expected(books, "F9")


@promise("F10", "Once one sequencer of five is retired the others restart without it, and it counts for nothing")
def retired(books):
    yield from expected(books, "F10")
