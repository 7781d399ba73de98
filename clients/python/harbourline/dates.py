"""From dates and times to offsets."""

from collections.abc import Callable
from datetime import UTC, date, datetime, time, timedelta

from .messages import BusinessDay

# An offset, a time with its zone, or a business day.
When = int | datetime | date


def span_of(when: When, calendar: Callable[[], list[BusinessDay]]) -> tuple[int, int]:
    """When a day opens and closes, or one moment twice. Without a calendar, a day is a day in UTC."""
    if isinstance(when, int):
        return when, when
    if isinstance(when, datetime):
        return _offset(when), _offset(when)
    days = calendar()
    if not days:
        midnight = datetime.combine(when, time(), UTC)
        return _offset(midnight), _offset(midnight + timedelta(days=1))
    for day in days:
        if day.date == when.isoformat():
            return day.opens_at, day.closes_at
    raise ValueError(f"{when} is no business day in the ledger's calendar")


def _offset(moment: datetime) -> int:
    if moment.utcoffset() is None:
        raise ValueError("A time needs its zone, such as `tzinfo=UTC`")
    return (moment - datetime.fromtimestamp(0, UTC)) // timedelta(microseconds=1)
