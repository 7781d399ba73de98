"""The promises of docs/quotas.md. A call is judged by when it began, since its answer can be held up on the way."""

import math
from collections import defaultdict

from promises import expected, promise
from world import HOST, MEMBER, TOKEN_QUOTA

LONGEST_RETRY_MS = 10_000
NEVER_REFUSED = ("is modest", "is the operator")  # The first makes fewer calls in all than its burst allows.


def refusals(books):
    return [e for e in books.events["error"] + books.events["problem"] if e["code"] == "QUOTA_EXCEEDED"]


def while_lowered(books, what, member, call):
    """Whether the call was open at some time between the lowering of that quota and when it had been put back."""
    for fault in (fault for fault in books.events["fault"] if fault["what"] == what and member in fault["nodes"]):
        end = next((back["at"] for back in books.events["quota_put_back"] if back["at"] > fault["at"]), math.inf)
        if fault["began"] < call["at"] and (call.get("began") or call["at"]) < end:
            return True
    return False


def _for_a_token(books, member, call):
    return while_lowered(books, "token quota lowered", member, call)


@promise("Q1", "A member is turned away only while over its quota, with a time to retry, and still confirms")
def members_quota(books):
    """E2 holds that nothing was sent, and F1 that trades which need the member go on."""
    yield from expected(books, "Q1")
    calls = [(MEMBER[error["node"]], error) for error in refusals(books)]
    calls += [(HOST[a["party"]], a) for a in books.events["answer"] if a["error"] == "QUOTA_EXCEEDED"]
    for member, call in calls:
        if not _for_a_token(books, member, call):
            yield 0 < call.get("retry_after_ms", 1) <= LONGEST_RETRY_MS, (call,)
            yield while_lowered(books, "quota lowered", member, call), (call, "though its member had its usual quota")


@promise("Q2", "A token gets its quota and no more, however often it signs in, and other callers are not touched")
def tokens_quota(books):
    yield from expected(books, "Q2")
    for error in (error for error in refusals(books) if _for_a_token(books, MEMBER[error["node"]], error)):
        named = any(setting in error["message"] for setting in ("calls_per_s", "bytes_per_s"))
        yield named and error["retry_after_ms"] > 0, ("it lacks the setting, or a time to retry:", error)
    callers = defaultdict(list)
    for call in books.events["rationed"]:
        callers[call["caller"]].append(call)
    for caller, calls in callers.items():
        for number, call in enumerate(calls):
            entitled = caller in NEVER_REFUSED or number == 0 or "waited" in call
            entitled |= caller == "reads" and number < TOKEN_QUOTA["calls_per_s"] * TOKEN_QUOTA["burst_seconds"]
            yield not (entitled and call["error"] == "QUOTA_EXCEEDED"), ("turned away within its quota:", call)
        taken = [call for call in calls if not call["error"] and caller != "is the operator"]
        for first, call in enumerate(taken):
            for last in range(first + 1, len(taken)):
                # The last call may overshoot, so it is not counted.
                span, run = taken[first : last + 1], taken[first:last]
                seconds = max(it["at"] for it in span) - min(it["began"] for it in span) + TOKEN_QUOTA["burst_seconds"]
                held = len(run) <= seconds * TOKEN_QUOTA["calls_per_s"]
                held &= sum(call["size"] for call in run) <= seconds * TOKEN_QUOTA["bytes_per_s"]
                yield held, ("more than its quota was taken from", call, "to", taken[last])
