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
from .messages import (
    Account,
    Allegement,
    Attempt,
    Balance,
    BusinessDay,
    Comparison,
    Contract,
    ContractId,
    ContractRun,
    Deadline,
    InstructionChange,
    InstructionStatus,
    Leg,
    Mandate,
    MandateUsage,
    NearMiss,
    Obstacle,
    Offer,
    Problem,
    ReconciliationReport,
    Settlement,
    TradeStatus,
    Update,
    UpdateBatch,
)

__all__ = [
    "Account",
    "Allegement",
    "Attempt",
    "Balance",
    "BusinessDay",
    "Client",
    "Comparison",
    "Contract",
    "ContractId",
    "ContractRun",
    "Deadline",
    "InstructionChange",
    "InstructionStatus",
    "Leg",
    "Mandate",
    "MandateUsage",
    "NearMiss",
    "Obstacle",
    "Offer",
    "Problem",
    "ReconciliationReport",
    "Settlement",
    "TradeStatus",
    "Update",
    "UpdateBatch",
]
