"""Bank A buys a bond from bank B, and each tells only its own node.

With the cluster of the README running:

    PYTHONPATH=clients/python python3 examples/settle.py my-cluster
"""

import sys
import uuid
from datetime import timedelta
from pathlib import Path

from harbourline import Client, Leg

profiles = Path(sys.argv[1]) / "clients"
buyer, seller, central_bank, registrar = (
    Client.from_profile(profiles / f"{party}.toml")
    for party in ["bank-a", "bank-b", "central-bank", "registrar"]
)
trade_id = f"python-{uuid.uuid4().hex[:8]}"

# Give each side what it will deliver. Nobody receives anything without its consent.
for issuer, owner, instrument, amount in [
    (central_bank, buyer, "EUR", 9_950),
    (registrar, seller, "XS0001", 100),
]:
    until = owner.offset(timedelta(hours=1))
    owner.grant(issuer.party, [instrument], rights=["receive"], until=until, limit=amount, total_limit=amount, renew=True)
    leg = Leg(issuer.party, owner.party, instrument, amount, kind="issue")
    if problem := issuer.submit(f"{trade_id}-funds", [leg]).problem:
        sys.exit(f"Nothing was issued: {problem}")

start = seller.offset()
legs = [Leg("bank-a", "bank-b", "EUR", 9_950), Leg("bank-b", "bank-a", "XS0001", 100)]
seller.instruct("bank-a", trade_id, legs)
buyer.instruct("bank-a", trade_id, legs)
trade = buyer.coordinate(trade_id, sides=["bank-a", "bank-b"])
if trade.problem:
    sys.exit(f"Nothing moved: {trade.problem}")

# The seller hears of it from its own node.
updates = (update for batch in seller.follow(after=start) for update in batch.updates)
update = next(update for update in updates if update.trade_id == trade_id)
print(f"Trade {trade_id} {update.status} at offset {update.offset}")
for balance in seller.balances():
    print(f"{balance.owner} holds {balance.amount} {balance.instrument}")
