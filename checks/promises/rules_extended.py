"""The promises about pruned history and `Exchange`, which only an extended run tests."""

from collections import Counter

from promises import promise
from rules_operation import NODE_AWAY, documented_errors
from world import HISTORY_S, NEVER_SENT, PARTICIPANTS, nodes_of

AWAY = (*NEVER_SENT, *NODE_AWAY, "UNAVAILABLE", "given up", "grpc:UNKNOWN")  # The last is a stream that was cut.
OVERTAKEN_US = 5_000_000  # This check's own. Answers come in no promised order.


def _surely_kept_after(node, moment):
    """Each replica keeps its own period, even from its twin's backup. Offsets do not run ahead of this machine's clock."""
    return (moment - HISTORY_S[node]) * 1e6


def _probes(books, group):
    for probe in books.events["probe"]:
        if probe["group"] == group and str(probe["got"]).removeprefix("stream:") not in AWAY:
            yield probe["got"] in probe["expected"], (probe["name"], "got", probe["got"], "not", probe["expected"])


@promise("O1", "HISTORY_PRUNED is only for what is older than the history, and names a later offset", extended=True)
def pruned_only_when_old(books):
    for entry in books.events["pruned"]:
        held = 0 < entry["earliest"] <= _surely_kept_after(entry["node"], entry["at"])
        yield held and (entry["asked"] is None or entry["asked"] < entry["earliest"]), (entry,)
    for node in PARTICIPANTS:
        methods = {entry["method"] for entry in books.events["pruned"] if entry["node"] == node}
        yield methods >= {"GetBalances", "FollowUpdates"}, (node, "said HISTORY_PRUNED only to", methods)


@promise("O2", "A stream from the edge of the history skips nothing, and has no pruned update", extended=True)
def never_skips(books):
    for batch in books.events["batch"]:
        if any(update["pruned"] for update in batch["updates"]):
            yield False, (batch["node"], batch["party"], "streamed a pruned update after", batch["after"])
        if batch["stream"] == "late":
            expected = books.history_between(batch["party"], batch["after"], batch["offset"])
            yield batch["updates"] == expected, (batch["node"], batch["party"], batch["after"], batch["offset"])


@promise("O3", "An old id keeps its outcome and its terms, and an old label stays taken", extended=True)
def outcomes_outlive(books):
    for answer in books.events["answer"]:
        if (update := answer["update"]) and update["pruned"]:
            node = answer["node"] or min(nodes_of(answer["party"]), key=HISTORY_S.get)  # The command line takes any.
            yield update["offset"] <= _surely_kept_after(node, answer["at"]), ("pruned too soon:", answer)
    yield from _probes(books, "old")


@promise("X1", "Each call on a stream is answered at most once, under its number", extended=True)
def answered_once(books):
    for stream in books.events["exchange"]:
        yield not stream["strays"], (stream,)
    for answer in books.events["answer"]:
        if answer["streamed"] and answer["update"]:
            yield answer["update"]["key"] == answer["key"], ("another call's answer:", answer)


@promise("X3", "A call on a stream that stays open is answered", extended=True)
def answered_at_last(books):
    """Its trade has an outcome by its expiry and one timeout. The stream's later answers show when the node was past that."""
    answered, reached = set(), Counter()
    for end in books.events["unhurried_end"]:
        if not (end["error"] or "").startswith("stream:"):
            answered.add(end["key"])
            reached[end["stream"]] = max(reached[end["stream"]], end["offset"] or 0)
    for call in books.events["unhurried"]:
        if reached[call["stream"]] > call["expires_at"] + books.timeout_at(call["expires_at"]) + OVERTAKEN_US:
            yield call["key"] in answered, (call, "got no answer, on a stream that went on to", reached[call["stream"]])


@promise("X2", "Each call is checked against the stream's token, and its problem is its own", extended=True)
def checked_alone(books):
    yield from _probes(books, "exchange")
    for probe in books.events["probe"]:
        if probe.get("unsent"):
            yield probe["unsent"] not in books.shown, ("sequenced without a good token:", probe)
    documented = documented_errors()
    for problem in books.events["problem"]:
        held = documented.get(problem["code"], [None])[0] == problem["retryable"]
        yield held and problem["code"] != "INTERNAL", (problem,)


@promise("F7", "A coordination that needs a silent node is turned away, though its sides can instruct", extended=True)
def silent_coordination(books):
    for entry in books.events["silent_coordination"]:
        yield entry["key"] is not None, ("no coordination met NODE_SILENT during:", entry["episode"])
        yield entry["key"] not in books.shown, (entry["key"], "was turned away, and yet sequenced")
