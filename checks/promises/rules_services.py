"""The promises about receipts, reconciliation, governance, HTTP, outside tokens, and what operators are shown."""

from itertools import pairwise

from promises import promise
from rules_operation import NODE_AWAY, documented_errors
from world import HOST, ISSUER, PARTICIPANTS, parties_of, view_of

HTTP_STATUS = {
    "INVALIDARGUMENT": 400, "UNAUTHENTICATED": 401, "PERMISSIONDENIED": 403, "NOTFOUND": 404, "ALREADYEXISTS": 409,
    "OUTOFRANGE": 413, "FAILEDPRECONDITION": 422, "RESOURCEEXHAUSTED": 429, "INTERNAL": 500, "UNAVAILABLE": 503,
}  # fmt: skip


@promise(
    "V1", "Only a commit has a receipt, and it shows the party's own legs, all of them, and the true times", wide=True
)
def true_receipts(books):
    roots = {}
    for receipt in books.events["receipt"]:
        key, party = receipt["key"], receipt["party"]
        update, legs = books.commits.get(key, (None, None))
        held = update and (receipt["about"], receipt["of"]) == (key, party) and party in books.involved(key, legs)
        held = held and (receipt["requested_at"], receipt["committed_at"]) == (update["requested_at"], update["offset"])
        held = held and (receipt["legs"], receipt["leg_count"]) == (view_of(party, legs), len(legs))
        if held and books.trades[key].get("plot") != "mandates too":
            held = receipt["instructed"] == (books.trades[key]["way"] not in ("plain", "sealed"))
        yield (
            held and roots.setdefault(key, receipt["root"]) == receipt["root"],
            (receipt, "but the history has", update),
        )
    for asked in books.events["no_receipt"]:
        if asked["error"] == "NOT_COMMITTED":
            update = books.shown.get(asked["key"], {}).get(asked["party"])
            yield not (update and update["status"] == "COMMITTED" and update["offset"] <= asked["at_least"]), (asked,)


@promise("V2", "`verify` accepts every genuine receipt, after rotations too, and none that was changed", wide=True)
def verified(books):
    for entry in books.events["verified"]:
        yield entry["exit"] == (1 if entry["change"] else 0), (entry,)


@promise("V3", "Reconciliation goes on under faults, never fails falsely, and shows a party only its own", wide=True)
def reconciled(books):
    for entry in books.events["compared"]:
        for owner, instrument, _, agrees in entry["rows"]:
            yield (
                agrees and entry["party"] in (owner, ISSUER[instrument]),
                (entry["node"], entry["party"], owner, instrument, agrees),
            )
    compared = {entry["node"] for entry in books.events["compared"] if entry["rows"]}
    yield compared == set(PARTICIPANTS), ("only these ever compared anything:", compared)


@promise("G1", "Every node takes a change of the registry at one offset, and nothing is ever taken out", wide=True)
def one_registry(books):
    reads, editions = sorted(books.events["registry"], key=lambda read: read["offset"]), {}
    for before, read in pairwise(reads):
        yield before["edition"] <= read["edition"] and set(before["added"]) <= set(read["added"]), (before, "and", read)
    for read in reads:
        held = editions.setdefault(read["edition"], (read["keys"], read["ms"])) == (read["keys"], read["ms"])
        yield held and read["ms"] * 1000 in [books.timeout_at(read["offset"] + n) for n in (0, 1)], (read,)
    asked = {change["words"][1] for change in books.events["governed"]} | {"2000ms"}
    for begins, ms in (era for entry in books.events["eras"] for era in entry["eras"][1:]):
        yield f"{ms}ms" in asked, ("nobody asked for the timeout of", ms, "ms from", begins)
    for change in (change for change in books.events["governed"] if change["offset"]):
        verb, what, *_ = change["words"]
        earlier = [read for read in reads if read["offset"] <= change["after"]]
        later = [read for read in reads if read["offset"] >= change["offset"]]
        if verb == "set-timeout":
            held = books.timeout_at(change["offset"] + 1) == int(what.removesuffix("ms")) * 1000
        elif verb == "rotate-keys":
            held = not {read["keys"][what] for read in earlier} & {read["keys"][what] for read in later}
        else:
            held = all(f"{verb} {what}" in read["added"] for read in later)
        yield held, ("not in force:", change)


@promise(
    "G2", "A trade keeps the deadline of its own timestamp, and is told only of the nodes that it may know", wide=True
)
def in_flight(books):
    names = books.events["wide"][0]["names"]
    for _, told in books.ends:
        for party, update in ((party, update) for party, update in told.items() if update["code"] == "TIMED_OUT"):
            yield update["offset"] - update["requested_at"] == books.timeout_at(update["requested_at"]), (party, update)
    for seen in books.events["in_flight"]:
        key, party = seen["key"], seen["party"]
        own = [leg for legs in books.trades[key]["terms"] for leg in view_of(party, legs)]
        known = {names[HOST[p]] for p in parties_of(own) | {key.split("/")[0], party}}
        held = set(seen["confirmers"]) <= known and {leg.memo for leg in seen["legs"]} <= {leg.memo for leg in own}
        yield held and seen["deadline"] - seen["requested_at"] == books.timeout_at(seen["requested_at"]), (seen, known)


@promise("J1", "Over HTTP an error has its documented status and retry flag", wide=True)
def http_errors(books):
    documented = documented_errors()
    for problem in (problem for problem in books.events["problem"] if "http" in problem):
        retryable, status = documented.get(problem["code"], (None, None))
        expected = 410 if problem["code"] == "HISTORY_PRUNED" else HTTP_STATUS.get(status)
        held = problem["http"] in (expected, None) and problem["retryable"] == retryable  # None: within a stream.
        yield held and problem["code"] != "INTERNAL", (problem,)


@promise("J2", "The newest updates, page by page, are the end of the party's history at that offset", wide=True)
def newest_updates(books):
    for page in books.events["newest"]:

        def order(update):
            return update["offset"], update["key"]

        history, listed = books.history_between(page["party"], 0, page["offset"]), page["updates"]
        offsets = [update["offset"] for update in listed]
        held = offsets == [update["offset"] for update in reversed(history[len(history) - len(listed) :])]
        held &= all(books.shown[update["key"]].get(page["party"]) == update for update in listed)
        yield (
            held and len(set(map(order, listed))) == len(listed),
            (page["node"], page["party"], page["offset"], offsets),
        )


@promise("A5", "An identity provider's token opens only what it names, on every call", wide=True)
def provider_tokens(books):
    for probe in books.events["probe"]:
        if probe["group"] == "provider" and probe["got"] not in (*NODE_AWAY, "UNAVAILABLE"):
            # A cancellation that the token does open must go through the log. F16 judges whether that was full.
            stopped = ("OVERLOADED", "UPGRADE_PENDING") if books.events["upgrade"] else ("OVERLOADED",)
            if probe["name"] != "CancelInstruction, good" or probe["got"] not in stopped:
                yield probe["got"] in probe["expected"], (probe["name"], "got", probe["got"], "not", probe["expected"])


@promise("A6", "A stream, or a call that waits for an offset, fails once its token has expired", wide=True)
def outstaying(books):
    probes = [probe for probe in books.events["probe"] if probe["group"] == "outstay"]
    for probe in probes:
        yield probe["got"] != "OK", ("a", probe["name"], "was served 2 s after its token had expired:", probe)
    ended = {probe["name"] for probe in probes if probe["got"] == "UNAUTHENTICATED"}
    yield ended == {"stream", "wait"}, ("only these were ever ended by their token:", ended)


@promise("M1", "The health port names no party, instrument, trade or memo, and BOOKS_DIFFER is never raised", wide=True)
def discreet_health(books):
    for page in books.events["page"]:
        yield not page["private"] and not page["books_differ"], (page,)


@promise("M2", "With both mediators dead, participants stay ready and raise NO_MEDIATOR", wide=True)
def mediator_alarm(books):
    for halt in (halt for halt in books.events["halt"] if halt["episode"] == "both mediators killed"):
        for node in PARTICIPANTS:
            state = halt["health"].get(node)
            yield bool(state) and state["ready"] and "NO_MEDIATOR" in state["alarms"], (node, state)
