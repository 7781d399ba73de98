"""A T+1 trade that fails in part and settles the next day, and a term repo. A day lasts seconds here.

It closes the books of today and tomorrow for good, so start a cluster of its own as the README does.
With `harbourline` on the PATH:

    PYTHONPATH=clients/python python3 examples/dated.py my-cluster
"""

import json
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Callable
from dataclasses import asdict
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

from harbourline import BusinessDay, Client, Leg, Offer

cluster, run = Path(sys.argv[1]), uuid.uuid4().hex[:8]
bank_a, bank_b, central_bank, registrar = (
    Client.from_profile(cluster / "clients" / f"{party}.toml")
    for party in ["bank-a", "bank-b", "central-bank", "registrar"]
)
BOND = f"BOND-{run}"
FIRST_DAY, SECOND_DAY = (datetime.now(UTC).date() + timedelta(days=it) for it in (1, 2))


def govern(*words: str) -> None:
    subprocess.run(["harbourline", "govern", *words, "--dir", cluster], check=True, stdout=subprocess.DEVNULL)


def set_calendar(opening: int, close: int) -> None:
    """The second day opens as the first closes."""
    end = bank_a.offset(timedelta(days=3))
    days = [BusinessDay(str(FIRST_DAY), opening, close, close), BusinessDay(str(SECOND_DAY), close, end, end)]
    with tempfile.NamedTemporaryFile("w") as file:
        json.dump({"days": [asdict(day) for day in days]}, file)
        file.flush()
        govern("set-calendar", file.name)


def issue(issuer: Client, owner: Client, instrument: str, amount: int) -> None:
    until = owner.offset(timedelta(hours=1))
    owner.grant(issuer.party, [instrument], rights=["receive"], until=until, limit=amount, total_limit=amount, renew=True)
    leg = Leg(issuer.party, owner.party, instrument, amount, kind="issue")
    if problem := issuer.submit(f"issue-{uuid.uuid4().hex}", [leg]).problem:
        sys.exit(f"Nothing was issued: {problem}")


def trade(name: str, seller: Client, buyer: Client, quantity: int, price: int, **terms: Any) -> None:
    """Each side tells only its own node, under its own reference."""
    terms |= {"currency": "EUR", "cash_amount": price, "settle_by": SECOND_DAY}
    seller.make_offer(f"SELL/{name}/{run}", "deliver", buyer.party, BOND, quantity, **terms)
    buyer.make_offer(f"BUY/{name}/{run}", "receive", seller.party, BOND, quantity, **terms)


def report(buyer: Client, name: str, has_happened: Callable[[Offer], bool]) -> None:
    while not has_happened(offer := buyer.offer(f"BUY/{name}/{run}")):
        time.sleep(0.1)
    state = "failing" if offer.failing else offer.state
    print(f"{name} is {state}: {offer.settled_quantity} of {offer.quantity} for {offer.settled_cash} EUR")


govern("add-instrument", BOND, "--kind", "bond", "--issuer", "registrar")
issue(registrar, bank_b, BOND, 600)
issue(central_bank, bank_a, "EUR", 100_000)
opening = bank_a.offset(timedelta(seconds=2))
set_calendar(opening, bank_a.offset(timedelta(hours=1)))

# Bank B sells 1,000 bonds for the first day, and has only 600.
trade("The sale", bank_b, bank_a, 1_000, 99_501, settle_from=FIRST_DAY, min_partial=100)
report(bank_a, "The sale", lambda offer: offer.settled_quantity > 0)

# That day closes early, and the next opens. The rest of the sale rolls over under the same references.
set_calendar(opening, bank_a.offset(timedelta(seconds=5)))
report(bank_a, "The sale", lambda offer: offer.failing)
issue(registrar, bank_b, BOND, 400)
report(bank_a, "The sale", lambda offer: offer.state == "settled")

# A repo is two trades. The second matches at once, and waits for the end of the term.
trade("The repo's close", bank_b, bank_a, 500, 49_035, settle_from=bank_a.offset(timedelta(seconds=2)))
trade("The repo's opening", bank_a, bank_b, 500, 49_000, settle_from=SECOND_DAY)
report(bank_b, "The repo's opening", lambda offer: offer.state == "settled")
report(bank_a, "The repo's close", lambda offer: offer.state == "settled")
