"""Times as the node takes them: a date as a date, and a moment as an offset."""

from collections.abc import Callable
from datetime import UTC, date, datetime, time, timedelta

from .messages import BusinessDay, Json

# An offset, a time with its zone, or a business day.
When = int | datetime | date


def fields_of(when: When, for_offset: str, for_date: str) -> Json:
    """The one field that gives it, or none for 0. The node works out when a day opens and closes."""
    if isinstance(when, int | datetime):
        return {for_offset: offset_of(when)} if when else {}
    return {for_date: when.isoformat()}


def start_of(when: When, calendar: Callable[[], list[BusinessDay]]) -> int:
    """A moment, or the close before a day. What falls due from then on settles on that day."""
    if isinstance(when, int | datetime):
        return offset_of(when)
    if not (days := calendar()):
        return offset_of(datetime.combine(when, time(), UTC))
    for day in days:
        if day.date == when.isoformat():
            return max((it.closes_at for it in days if it.closes_at <= day.opens_at), default=day.opens_at)
    raise ValueError(f"{when} is no business day in the ledger's calendar")


def offset_of(moment: int | datetime) -> int:
    if isinstance(moment, int):
        return moment
    if moment.utcoffset() is None:
        raise ValueError("A time needs its zone, such as `tzinfo=UTC`")
    return (moment - datetime.fromtimestamp(0, UTC)) // timedelta(microseconds=1)
