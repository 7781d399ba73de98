"""From dates and times to offsets."""

from collections.abc import Callable
from datetime import UTC, date, datetime, time, timedelta

from .messages import BusinessDay

# An offset, a time with its zone, or a business day.
When = int | datetime | date


def span_of(
    when: When, calendar: Callable[[], list[BusinessDay]], standing: Callable[[], int] = lambda: 0
) -> tuple[int, int]:
    """When a day opens and closes, or one moment twice. Without a calendar, a day is a day in UTC.

    A repeat may name a day that has since become a holiday. That is the `standing` time which it got then.
    """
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
    if at := standing():
        is_in_gap = all(it.closes_at <= at if it.date < when.isoformat() else at <= it.opens_at for it in days)
        if is_in_gap or at in range(*span_of(when, list)):
            return at, at
    raise ValueError(f"{when} is no business day in the ledger's calendar")


def start_of(when: When, calendar: Callable[[], list[BusinessDay]]) -> int:
    """A moment, or the close before a day. What falls due from then on settles on that day."""
    if isinstance(when, int | datetime):
        return span_of(when, calendar)[0]
    days = calendar()
    opening = span_of(when, lambda: days)[0]
    return max((it.closes_at for it in days if it.closes_at <= opening), default=opening)


def _offset(moment: datetime) -> int:
    if moment.utcoffset() is None:
        raise ValueError("A time needs its zone, such as `tzinfo=UTC`")
    return (moment - datetime.fromtimestamp(0, UTC)) // timedelta(microseconds=1)
