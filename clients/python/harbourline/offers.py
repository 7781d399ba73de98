"""An offer that is yet to be made."""

from dataclasses import KW_ONLY, dataclass
from datetime import date, timedelta

from .dates import When, fields_of
from .messages import Direction, Json, Priority


@dataclass(frozen=True)
class NewOffer:
    """For `Client.make_offers`. Its fields are the arguments of `Client.make_offer`."""

    reference: str
    direction: Direction
    counterparty: str
    instrument: str
    quantity: int
    _: KW_ONLY
    settle_by: When | timedelta
    currency: str = ""
    cash_amount: int = 0
    tolerance: int = 0
    min_partial: int = 0
    settle_from: When = 0
    hold: bool = False
    priority: Priority = "normal"
    netting: bool = False
    note: str = ""
    account: str = ""
    counterparty_account: str = ""
    common_id: str = ""
    trade_date: date | None = None

    def to_json(self) -> Json:
        """All that is given, but for the deadline. A node of an earlier release refuses the very names of the rest."""
        given = {name: value for name, value in vars(self).items() if value and name not in ("settle_by", "settle_from")}
        given["direction"] = f"DIRECTION_{self.direction.upper()}"
        if self.priority:
            given["priority"] = f"PRIORITY_{self.priority.upper()}"
        if self.trade_date:
            given["trade_date"] = self.trade_date.isoformat()
        return given | fields_of(self.settle_from, "settle_from", "settle_date")
