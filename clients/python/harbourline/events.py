"""Coupons, dividends and redemptions."""

from dataclasses import dataclass
from typing import Literal

EventKind = Literal["coupon", "redemption"]


@dataclass(frozen=True)
class Rate:
    """So many of a currency's smallest units for so many of an instrument's. Cash is rounded down."""

    numerator: int
    denominator: int = 1


@dataclass(frozen=True)
class Maturity:
    """From the offset `at` on, the instrument can only be redeemed."""

    at: int
    currency: str
    price: Rate


@dataclass(frozen=True)
class Event:
    """`due` and `paid` are sums of cash: the issuer's in all, or a holder's own."""

    offset: int
    issuer: str
    event_id: str
    kind: EventKind
    instrument: str
    currency: str
    rate: Rate
    record_at: int
    pay_from: int
    announced_at: int
    cancelled_at: int
    due: int
    paid: int
    payments: int
    unpaid: int
    # Only the issuer is shown these.
    account: str
    filed: bool
    frozen: bool
