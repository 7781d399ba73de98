"""The API's messages, under the names that /openapi.json explains.

Amounts are whole numbers of an instrument's smallest unit. An offset is a sequencer timestamp in
microseconds, and means the same moment on every node.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import MISSING, Field, asdict, dataclass, field, fields, is_dataclass
from functools import cache
from itertools import repeat
from types import UnionType
from typing import Any, Literal, TypeVar, Union, cast, get_args, get_origin

Json = dict[str, Any]
Status = Literal["unknown", "pending", "committed", "aborted", "refused"]
Right = Literal["receive", "send", "issue", "redeem"]
Direction = Literal["deliver", "receive"]
Priority = Literal["high", "normal", "low"]
AccountState = Literal["open", "frozen", "closed"]
T = TypeVar("T")


@dataclass(frozen=True)
class Deadline:
    """An expiry or a settle-by time, and the offset at which the node took it."""

    at: int
    given_at: int


@dataclass(eq=False)
class Problem(Exception):
    """Why a call failed, or why a trade did not commit. docs/errors.md lists the codes."""

    code: str
    message: str
    retryable: bool = False
    retry_after_ms: int = 0
    earliest_offset: int = 0
    standing_deadline: Deadline | None = None

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


@dataclass(frozen=True)
class Leg:
    """Each end is a party, for its main account, or `PARTY/SUB`."""

    sender: str
    receiver: str
    instrument: str
    amount: int
    kind: Literal["transfer", "issue", "redeem"] = "transfer"
    lot: str = ""
    contracts: int = 0
    # Private to the leg's stakeholders, and so kept out of whatever prints or logs a leg.
    memo: str = field(default="", repr=False)

    def to_json(self) -> Json:
        return asdict(self) | {"kind": f"KIND_{self.kind.upper()}"}


@dataclass(frozen=True)
class MandateUsage:
    sent: int
    received: int


@dataclass(frozen=True)
class Mandate:
    grantee: str
    instruments: list[str]
    rights: list[Right]
    limit: int
    total_limit: int
    used: MandateUsage | None
    expires_at: int
    frozen: bool = False


@dataclass(frozen=True, order=True)
class ContractId:
    offset: int
    leg: int
    serial: int


@dataclass(frozen=True)
class Contract:
    id: ContractId
    owner: str
    instrument: str
    amount: int
    lot: str


@dataclass(frozen=True)
class ContractRun:
    owner: str
    instrument: str
    first: ContractId
    last: ContractId
    count: int
    amount: int
    lot: str


@dataclass(frozen=True)
class Balance:
    owner: str
    instrument: str
    amount: int
    contracts: int
    amount_in_lots: int
    lots: int


@dataclass(frozen=True)
class Update:
    """The outcome of one trade, as one party sees it."""

    offset: int
    requested_at: int
    submitter: str
    trade_id: str
    status: Status
    problem: Problem | None
    legs: list[Leg]
    consumed: list[ContractRun]
    created: list[ContractRun]
    pruned: bool
    # The event of its submitter that it pays, if any.
    event_id: str = ""


@dataclass(frozen=True)
class UpdatePage:
    """If the last page has `pruned_through`, the party had older updates, up to that offset."""

    offset: int
    updates: list[Update]
    pruned_through: int


@dataclass(frozen=True)
class Confirmer:
    member: int
    name: str
    silent: bool


@dataclass(frozen=True)
class InFlight:
    """Where an undecided trade is, and whom it may be waiting for."""

    requested_at: int
    deadline: int
    queued_behind: int
    confirmers: list[Confirmer]


@dataclass(frozen=True)
class TradeInFlight:
    submitter: str
    trade_id: str
    legs: list[Leg]
    in_flight: InFlight


@dataclass(frozen=True)
class TradeStatus:
    status: Status
    offset: int
    update: Update | None
    problem: Problem | None
    in_flight: InFlight | None = None

    @property
    def is_final(self) -> bool:
        return self.status in ("committed", "aborted", "refused")


@dataclass(frozen=True)
class Allegement:
    """What the party `from_` has instructed, as far as it concerns this one."""

    offset: int
    coordinator: str
    trade_id: str
    from_: str
    legs: list[Leg]
    expires_at: int
    settle_by: int
    withdrawn: bool
    names_sides: bool
    settle_from: int = 0
    hold: bool = False
    omits_legs: bool = False
    settle_date: str = ""
    settle_by_date: str = ""


@dataclass(frozen=True)
class Obstacle:
    kind: Literal[
        "not_instructed",
        "instructed_otherwise",
        "cancelled",
        "funds",
        "node",
        "side",
        "others",
        "next_attempt",
        "suspended",
        "node_suspended",
        "date",
        "closed",
        "hold",
        "cancel_requested",
        "side_cancelled",
        "frozen",
        "matured",
    ]
    party: str
    instrument: str
    text: str
    until: int = 0
    # With the kind "frozen": this account of the party's own is frozen or closed.
    account: str = ""


InstructionState = Literal[
    "alleged",
    "unmatched",
    "mismatched",
    "pending",
    "in_flight",
    "settled",
    "failed",
    "cancelled",
    "expired",
]


@dataclass(frozen=True)
class InstructionChange:
    """One of the party's instructions has entered a state, or now waits for something else."""

    offset: int
    coordinator: str
    trade_id: str
    state: InstructionState
    problem: Problem | None
    waiting_for: list[Obstacle]


@dataclass(frozen=True)
class Settlement:
    submitter: str
    trade_id: str


@dataclass(frozen=True)
class NearMiss:
    """An alleged offer would match but for this field, in which it has the value `theirs`."""

    field: str
    theirs: str


@dataclass(frozen=True)
class Offer:
    """A party's own offer. One that is alleged has no reference, and the terms that would match it."""

    offset: int
    number: int
    reference: str
    direction: Direction
    counterparty: str
    instrument: str
    quantity: int
    currency: str
    cash_amount: int
    tolerance: int
    min_partial: int
    settle_from: int
    settle_by: int
    hold: bool
    priority: Priority
    revision: int
    state: InstructionState
    problem: Problem | None
    waiting_for: list[Obstacle]
    failing: bool
    cancel_requested: bool
    withdrawn: bool
    settled_quantity: int
    settled_cash: int
    settlements: list[Settlement]
    near_misses: list[NearMiss]
    netting: bool = False
    counterparty_settle_by: int = 0
    note: str = ""
    settle_date: str = ""
    settle_by_date: str = ""
    account: str = ""
    counterparty_account: str = ""
    common_id: str = ""
    trade_date: str = ""


@dataclass(frozen=True)
class AccountStatus:
    account: str
    state: AccountState
    frozen_instruments: list[str]
    frozen_by_resumption: bool


@dataclass(frozen=True)
class AccountChange:
    """It has an `instrument` if that instrument's issuer has made it."""

    offset: int
    account: str
    state: AccountState
    instrument: str


@dataclass(frozen=True)
class BusinessDay:
    date: str
    opens_at: int
    cash_cut_off: int
    closes_at: int


@dataclass(frozen=True)
class UpdateBatch:
    """With it, everything up to `offset` has been delivered."""

    updates: list[Update]
    allegements: list[Allegement]
    offset: int
    instructions: list[InstructionChange]
    offers: list[Offer] = field(default_factory=list)
    account_changes: list[AccountChange] = field(default_factory=list)


@dataclass(frozen=True)
class PartyBatch:
    party: str
    batch: UpdateBatch


@dataclass(frozen=True)
class AllUpdatesBatch:
    """With it, everything up to `offset` has been delivered, for every party."""

    parties: list[PartyBatch]
    offset: int


@dataclass(frozen=True)
class Attempt:
    trade_id: str
    requested_at: int
    status: Status
    offset: int
    problem: Problem | None


@dataclass(frozen=True)
class InstructionStatus:
    offset: int
    coordinator: str
    trade_id: str
    state: InstructionState
    problem: Problem | None
    legs: list[Leg]
    sides: list[str]
    expires_at: int
    settle_by: int
    waiting_for: list[Obstacle]
    allegements: list[Allegement]
    attempts: list[Attempt]
    settle_from: int = 0
    hold: bool = False
    priority: Priority | None = None
    revision: int = 0
    failing: bool = False
    filed_at: int = 0
    netting: bool = False
    net_funding: bool = False
    settle_date: str = ""
    settle_by_date: str = ""
    offer_reference: str = ""
    event_id: str = ""


@dataclass(frozen=True)
class FoundTrade:
    """It has a `state` if the party has an instruction under that id."""

    submitter: str
    status: Status
    state: InstructionState | None


@dataclass(frozen=True)
class Announcement:
    """A deal that one of the party's users is about to enter. An offer has no `submitter`."""

    author: int
    submitter: str
    id: str
    leg_hashes: list[int]


@dataclass(frozen=True)
class Access:
    """The parties that a token may read, and those that it may act for."""

    read: list[str]
    act: list[str]


@dataclass(frozen=True)
class Comparison:
    """Whether the owner's node and the issuer's held the same contracts, as of `offset`."""

    owner: str
    instrument: str
    peer: int
    peer_replica: int
    offset: int
    agrees: bool


@dataclass(frozen=True)
class Account:
    owner: str
    instrument: str


@dataclass(frozen=True)
class ReconciliationReport:
    """Nothing is known yet of the `uncompared`, and no other member stores the `unshared`."""

    comparisons: list[Comparison]
    uncompared: list[Account]
    unshared: list[Account]


def parse(kind: type[T], value: Any) -> T:
    """Reads JSON as `kind`. Fields that a newer node has added are ignored."""
    return cast(T, _parser(cast(Any, kind))(value))


@cache
def _parser(kind: Any) -> Callable[[Any], Any]:
    """Looks into a type once, since that costs ten times as much as reading one value of it."""
    origin = get_origin(kind)
    if origin in (UnionType, Union):
        given, absent = _parser(get_args(kind)[0]), (None, "PRIORITY_UNSPECIFIED", "STATE_UNSPECIFIED")
        return lambda value: None if value in absent else given(value)
    if origin is list:
        row = get_args(kind)[0]
        item = _parser(row)
        return lambda value: _parse_columns(row, value) if type(value) is dict else list(map(item, value))
    if origin is Literal:
        return lambda value: value.partition("_")[2].lower()
    if is_dataclass(kind):
        return _message_parser(kind)
    return int if kind is int else _as_it_is


def _as_it_is(value: Any) -> Any:
    return value


def _message_parser(kind: Any) -> Callable[[Json], Any]:
    steps = [(it.name, it.name.rstrip("_"), _parser(cast(Any, it.type)), it) for it in fields(kind)]

    def parse_message(value: Json) -> Any:
        # The constructor of a frozen class would take as long as all the rest.
        message = kind.__new__(kind)
        attributes = message.__dict__
        for name, key, parser, it in steps:
            if key in value:
                attributes[name] = value[key] if parser is _as_it_is else parser(value[key])
            else:
                attributes[name] = _absent(it, parser)
        return message

    return parse_message


def _parse_columns(kind: Any, columns: Json) -> list[Any]:
    """Makes all rows at once, a field at a time, so that no line of Python runs for each."""
    first: Any = columns
    while isinstance(first, dict):
        first = next(iter(first.values()))
    rows = list(map(kind.__new__, repeat(kind, len(first))))
    for it in fields(kind):
        column: Any = columns.get(it.name.rstrip("_"))
        parser = _parser(cast(Any, it.type))
        if column is None:
            column = [_absent(it, parser) for _ in rows]
        elif isinstance(column, dict):
            column = _parse_columns((get_args(it.type) or [it.type])[0], column)
        elif parser is not _as_it_is:
            column = map(parser, column)
        deque(map(object.__setattr__, rows, repeat(it.name), column), maxlen=0)
    return rows


def _absent(it: Field[Any], parser: Callable[[Any], Any]) -> Any:
    """A field that an older node lacks keeps its default."""
    if it.default_factory is not MISSING:
        return it.default_factory()
    return parser(None) if it.default is MISSING else it.default
