"""The members, parties and instruments of the consortium."""

from dataclasses import dataclass
from typing import Literal

from .events import Maturity


@dataclass(frozen=True)
class Member:
    id: int
    name: str


@dataclass(frozen=True)
class Party:
    """`host` is the id of the member that hosts it."""

    name: str
    host: int
    bic: str
    is_issuer: bool


@dataclass(frozen=True)
class Instrument:
    name: str
    kind: Literal["cash", "bond", "fund"]
    is_equity: bool
    issuer: str
    decimals: int | None
    isin: str
    maturity: Maturity | None = None


@dataclass(frozen=True)
class Registry:
    offset: int
    format_version: int
    this_member: int
    members: list[Member]
    parties: list[Party]
    instruments: list[Instrument]
    suspended_members: list[int]
    suspended_parties: list[str]
    suspended_instruments: list[str]
    netting_agent: int = 0
