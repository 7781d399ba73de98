"""What a caller is told of a change that has failed, once any try of it may have taken effect."""

from datetime import timedelta

from .messages import Json, Problem
from .transport import NotDialled, unavailable

# These say what the log holds under an id, and not what became of one try.
ABOUT_EVERY_TRY = {
    "ID_CONFLICT", "CANCELLED", "TOO_LATE", "INSTRUCTION_MISMATCH", "EXPIRED", "OVERLOADED_UNTIL_DEADLINE",
}


def leaves_doubt(problem: Problem) -> bool:
    return problem.code in ("UNAVAILABLE", "INTERNAL") and not isinstance(problem, NotDialled)


def is_behind(answer: Json, seen: int) -> bool:
    """A replica answers a repeat from what it has read. Only a trade's outcome holds for ever."""
    is_open = "state" in answer or is_undecided(answer)
    return is_open and int(answer["offset"]) < seen


def is_undecided(answer: Json) -> bool:
    return answer.get("status") in ("STATUS_PENDING", "STATUS_UNKNOWN")


def in_doubt(last: Exception, request: Json) -> Problem:
    """A refusal speaks only for the try that it answers."""
    what = "The outcome is not known, as an earlier try may have taken effect."
    return Problem("UNAVAILABLE", f"{what} The last met {last}{_subject(request)}", retryable=True)


def after_doubt(last: Problem, request: Json) -> Problem:
    """For a refusal that no retry can cure."""
    if last.code not in ABOUT_EVERY_TRY:
        return in_doubt(last, request)
    last.message += _subject(request)
    return last


def gave_up(patience: timedelta, change: Json) -> Problem:
    problem = unavailable(f"Gave up after {patience}")
    problem.message += _subject(change)
    return problem


def _subject(request: Json) -> str:
    """What a caller needs in order to find out what became of a request."""
    names = ("reference", "event_id", "coordinator", "trade_id", "change_id", "expires_at", "settle_by", "settle_by_date")
    given = ", ".join(f"{name}={request[name]}" for name in names if request.get(name))
    return f" The request has {given}." if given else ""
