"""A T+1 trade that fails in part and settles the next day, and a term repo. A day lasts seconds here.

With the cluster of the README running, and `harbourline` on the PATH:

    PYTHONPATH=clients/python python3 examples/dated.py my-cluster

It lists a new bond, and has its own calendar in force while it runs.
"""

import json
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Callable
from dataclasses import asdict
from datetime import date, timedelta
from pathlib import Path
from typing import Any

from harbourline import BusinessDay, Client, Leg, Offer

cluster, run = Path(sys.argv[1]), uuid.uuid4().hex[:8]
bank_a, bank_b, central_bank, registrar = (
    Client.from_profile(cluster / "clients" / f"{party}.toml")
    for party in ["bank-a", "bank-b", "central-bank", "registrar"]
)
BOND, SECOND = f"BOND-{run}", 1_000_000
TUESDAY, WEDNESDAY = date(2031, 3, 4), date(2031, 3, 5)


def govern(*words: str) -> None:
    subprocess.run(["harbourline", "govern", *words, "--dir", cluster], check=True, stdout=subprocess.DEVNULL)


def set_calendar(days: list[BusinessDay]) -> None:
    with tempfile.NamedTemporaryFile("w") as file:
        json.dump({"days": [asdict(day) for day in days]}, file)
        file.flush()
        govern("set-calendar", file.name)
    while bank_a.calendar() != days or bank_b.calendar() != days:
        time.sleep(0.05)


def issue(issuer: Client, owner: Client, instrument: str, amount: int) -> None:
    until = owner.offset(timedelta(hours=1))
    owner.grant(issuer.party, [instrument], rights=["receive"], until=until, limit=amount, total_limit=amount)
    leg = Leg(issuer.party, owner.party, instrument, amount, kind="issue")
    if problem := issuer.submit(f"issue-{uuid.uuid4().hex}", [leg]).problem:
        sys.exit(f"Nothing was issued: {problem}")


def trade(name: str, seller: Client, buyer: Client, quantity: int, price: int, **terms: Any) -> None:
    """Each side tells only its own node, under its own reference."""
    terms |= {"currency": "EUR", "cash_amount": price, "settle_by": WEDNESDAY}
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
usual_days, opening = bank_a.calendar(), bank_a.offset(timedelta(seconds=2))
night, end = opening + 3600 * SECOND, opening + 7200 * SECOND
try:
    set_calendar([BusinessDay(str(TUESDAY), opening, night, night), BusinessDay(str(WEDNESDAY), night, end, end)])

    # On Monday, bank B sells 1,000 bonds for Tuesday, and has only 600.
    trade("The sale", bank_b, bank_a, 1_000, 99_501, settle_from=TUESDAY, min_partial=100)
    report(bank_a, "The sale", lambda offer: offer.settled_quantity > 0)

    # Tuesday closes now, and Wednesday opens. The rest of the sale rolls over under the same references.
    night = bank_a.offset()
    set_calendar([BusinessDay(str(TUESDAY), opening, night, night), BusinessDay(str(WEDNESDAY), night, end, end)])
    report(bank_a, "The sale", lambda offer: offer.failing)
    issue(registrar, bank_b, BOND, 400)
    report(bank_a, "The sale", lambda offer: offer.state == "settled")

    # A repo is two trades. The second matches at once, and waits for the end of the term.
    trade("The repo's close", bank_b, bank_a, 500, 49_035, settle_from=bank_a.offset(timedelta(seconds=2)))
    trade("The repo's opening", bank_a, bank_b, 500, 49_000, settle_from=WEDNESDAY)
    report(bank_b, "The repo's opening", lambda offer: offer.state == "settled")
    report(bank_a, "The repo's close", lambda offer: offer.state == "settled")
finally:
    set_calendar(usual_days)
