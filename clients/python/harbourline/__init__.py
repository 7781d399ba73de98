"""A client for a Harbourline participant's JSON API.

    buyer = Client.from_profile("my-cluster/clients/bank-a.toml")
    trade = buyer.submit("t1", [
        Leg("bank-a", "bank-b", "EUR", 9_950),
        Leg("bank-b", "bank-a", "XS0001", 100),
    ])
    print(trade.status)

    for batch in buyer.follow(after=0):
        print(batch.updates, batch.offset)

A call that fails raises `Problem`. A trade that aborts is no failure of the call, but an outcome.
"""

from .client import Client
from .events import Event, Maturity, Rate
from .messages import (
    Access,
    Account,
    AccountChange,
    AccountStatus,
    Allegement,
    AllUpdatesBatch,
    Announcement,
    Attempt,
    Balance,
    BusinessDay,
    Comparison,
    Confirmer,
    Contract,
    ContractId,
    ContractRun,
    Deadline,
    FoundTrade,
    InFlight,
    InstructionChange,
    InstructionStatus,
    Leg,
    Mandate,
    MandateUsage,
    NearMiss,
    Obstacle,
    Offer,
    PartyBatch,
    Problem,
    ReconciliationReport,
    Settlement,
    TradeInFlight,
    TradeStatus,
    Update,
    UpdateBatch,
    UpdatePage,
)
from .offers import NewOffer
from .registry import Instrument, Member, Party, Registry

__all__ = [
    "Access",
    "Account",
    "AccountChange",
    "AccountStatus",
    "AllUpdatesBatch",
    "Allegement",
    "Announcement",
    "Attempt",
    "Balance",
    "BusinessDay",
    "Client",
    "Comparison",
    "Confirmer",
    "Contract",
    "ContractId",
    "ContractRun",
    "Deadline",
    "Event",
    "FoundTrade",
    "InFlight",
    "InstructionChange",
    "InstructionStatus",
    "Instrument",
    "Leg",
    "Mandate",
    "MandateUsage",
    "Maturity",
    "Member",
    "NearMiss",
    "NewOffer",
    "Obstacle",
    "Offer",
    "Party",
    "PartyBatch",
    "Problem",
    "Rate",
    "ReconciliationReport",
    "Registry",
    "Settlement",
    "TradeInFlight",
    "TradeStatus",
    "Update",
    "UpdateBatch",
    "UpdatePage",
]
