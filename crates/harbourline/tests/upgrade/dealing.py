"""The business that format 5 brought: offers, dates, netting and ISO 20022.

The broker sells and the dealer buys. An offer's reference says in what state it is saved.
"""

import datetime
import json
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from release import FAR, Release, wait_until

DEALERS = ["dealer", "broker"]
HOSTS = {party: host for host in DEALERS for party in (host, f"{host}-desk")}
SECOND = 10**6
HOUR = 3600 * SECOND
FAR_DAYS = [datetime.date(2100, 3, day) for day in (1, 2, 3)]
# Format 5 takes only 512 of a party's timers at one offset, unless the node has restarted.
CROWD = 1100
BOOK = 1200


def now(release: Release) -> int:
    [issued] = release.run("issue 1 CHF --as central-bank")
    return int(issued["update"]["offset"])


def set_calendar(release: Release, openings: dict[datetime.date, int]) -> None:
    """Each day opens at its hour, and closes at midnight."""

    def hours(date: datetime.date, hour: int) -> dict[str, object]:
        start = (date - datetime.date(1970, 1, 1)).days * 24 * HOUR
        end = start + 24 * HOUR - SECOND
        times = {"opens_at": start + hour * HOUR, "cash_cut_off": end, "closes_at": end}
        return {"date": str(date), **times}

    file = release.root.parent / "calendar.json"
    file.write_text(json.dumps({"days": [hours(*it) for it in openings.items()]}))
    release.run(f"govern set-calendar {file}")


def sell(release: Release, reference: str, goods: str, terms: str = "") -> None:
    offer(release, f"deliver {goods} --to dealer --as broker --reference {reference} {terms}")


def buy(release: Release, reference: str, goods: str, terms: str = "") -> None:
    offer(release, f"receive {goods} --from broker --as dealer --reference {reference} {terms}")


def offer(release: Release, words: str) -> None:
    deadline = "" if "--settle-within" in words else f"--settle-within {FAR}"
    price = "" if "--for" in words else "--for '1000 CHF'"
    release.run(f"offer {words} {price} {deadline}")


def wait_for(release: Release, reference: str, field: str, value: str) -> None:
    def is_so() -> bool:
        shown = [release.run(f"offers show {reference} --as {it}")[0] for it in DEALERS]
        return all(it[field] == value for it in shown)

    wait_until(f"{reference} has the {field} {value}", is_so)


def match(release: Release, reference: str, goods: str, terms: str, state: str) -> None:
    sell(release, reference, goods, terms)
    buy(release, reference, goods, terms)
    wait_for(release, reference, "state", f"STATE_{state.upper()}")


def make_offers(release: Release) -> None:
    match(release, "settled", "10 XS0002", "", "settled")
    match(release, "expired-on-hold", "11 XS0002", "--hold --settle-within 3s", "expired")
    for reference, count in ("held", 12), ("cancel-requested", 13), ("cancelled-by-both", 14):
        match(release, reference, f"{count} XS0002", "--hold", "pending")
    release.run("offers amend held --priority high --as dealer")
    release.run("offers cancel cancel-requested --as dealer")
    for party in DEALERS:
        release.run(f"offers cancel cancelled-by-both --as {party}")
    match(release, "in-part", "100 CH0001", "--min-partial 10", "pending")
    wait_for(release, "in-part", "settled_quantity", "30")
    sell(release, "unmatched", "15 XS0002")
    buy(release, "unmatched", "16 XS0002")
    buy(release, "cancelled", "17 XS0002")
    release.run("offers cancel cancelled --as dealer")


def move_dates(release: Release) -> None:
    today = datetime.datetime.fromtimestamp(now(release) / SECOND, datetime.UTC).date()
    past = {today + datetime.timedelta(days): 0 for days in (-1, 0, 1)}
    set_calendar(release, past | dict.fromkeys(FAR_DAYS, 8))
    match(release, "brought-forward", "18 XS0002", f"--settle-from {FAR_DAYS[0]}", "pending")
    sell(release, "put-off", "19 XS0002", f"--settle-from {FAR_DAYS[1]}")
    set_calendar(release, past | dict(zip(FAR_DAYS, (6, 10, 8), strict=True)))
    buy(release, "put-off", "19 XS0002", f"--settle-from {FAR_DAYS[1]}")
    wait_for(release, "put-off", "state", "STATE_PENDING")


def instruct(release: Release, trade_id: str, payer: str, payee: str, terms: str) -> None:
    shared = f"--id {trade_id} --settle-within {FAR} --netting"
    leg = f"'900_000_000 CHF from {payer} to {payee}'"
    for side in payer, payee:
        release.run(f"instruct --as {side} --coordinator {payer} {shared} {terms} {leg}")
    release.run(f"coordinate --as {payer} {shared} {payer} {payee}")


def net(release: Release) -> None:
    instruct(release, "ring", "dealer", "broker", "")
    instruct(release, "ring", "broker", "dealer", "")
    show = "instructions show ring --coordinator dealer --as dealer"
    wait_until("the ring settles", lambda: release.run(show)[0]["state"] == "settled")
    instruct(release, "held", "dealer", "broker", "--hold --priority high")
    instruct(release, "dated", "dealer", "broker", f"--settle-from {FAR_DAYS[2]}")


def run_gateway(release: Release, checkout: Path) -> None:
    """S/204 settles, and S/205 stays unmatched."""
    folder = release.root / "gateway"
    (folder / "inbox").mkdir(parents=True)
    today = datetime.datetime.fromtimestamp(now(release) / SECOND, datetime.UTC).date()
    sale = (checkout / "examples/iso20022/sell.xml").read_text().replace("EUR", "CHF")
    sale = sale.replace("bank-b", "broker").replace("2026-03-02", str(today))
    sale = sale.replace("2026-03-03", str(today))
    other = sale.replace("S/204", "S/205").replace("sell-1", "sell-2").replace(">100000<", ">7<")
    (folder / "inbox/1.xml").write_text(sale)
    (folder / "inbox/2.xml").write_text(other)
    buy(release, "from-a-file", "100_000 XS0002", f"--for '9_950_000 CHF' --settle-from {today}")

    def has_answer(kind: str, reference: str) -> bool:
        return any(reference in it.read_text() for it in folder.glob(f"outbox/*.{kind}.xml"))

    command = release.command(f"iso20022 {folder} --as broker --bic HRBLLULL --keep-open {FAR}")
    with subprocess.Popen(command, env=release.environment) as gateway:
        try:
            wait_until("the gateway confirms", lambda: has_answer("sese.025", "S/204"))
            wait_until("the gateway accepts", lambda: has_answer("sese.024", "S/205"))
        finally:
            gateway.terminate()


def deal(release: Release, checkout: Path) -> None:
    release.run("govern add-party dealer --host dealer --bic AAAADEFF")
    release.run("govern add-party broker --host broker --bic BBBBFRPP")
    for owner, issuer, amount, instrument in [
        ("dealer", "central-bank", 20_000_000, "CHF"),
        ("broker", "registrar", 200_000, "XS0002"),
        ("broker", "registrar", 30, "CH0001"),
    ]:
        terms = f"--rights receive --limit 20_000_000 --for {FAR}"
        release.run(f"mandate grant {issuer} {instrument} {terms} --as {owner}")
        release.run(f"issue {amount} {instrument} --to {owner} --as {issuer}")
    make_offers(release)
    move_dates(release)
    net(release)
    run_gateway(release, checkout)


def fill_book(release: Release) -> None:
    """The broker's desk offers each quantity to the dealer's, which answers none."""

    def make(quantity: int) -> None:
        goods = f"{quantity} XS0002 --to dealer-desk --reference book-{quantity}"
        offer(release, f"deliver {goods} --as broker-desk")

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(make, range(1, BOOK + 1)))


def strand_timers(release: Release) -> None:
    """A crowd of offers to the dealer's desk expires at one offset, and one twin restarts first."""
    close = (now(release) // SECOND + 30) * SECOND
    time = datetime.datetime.fromtimestamp(close // SECOND, datetime.UTC)

    def make(number: int) -> None:
        goods = f"{number + 1} XS0002 --to dealer-desk --for '1000 CHF'"
        terms = f"--reference crowd-{number} --settle-by {time:%Y-%m-%dT%H:%M:%SZ}"
        release.run(f"offer deliver {goods} {terms} --as broker-desk")

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(make, range(CROWD)))
    pid = int((release.root / "cluster/nodes/dealer-1/node.pid").read_text())
    os.kill(pid, signal.SIGTERM)
    wait_until("the twin has stopped", lambda: not Path(f"/proc/{pid}/exe").exists())
    release.run("up")
    if now(release) >= close:
        raise SystemExit("the offers expired before the twin had restarted")
    wait_until("the crowd's time is over", lambda: now(release) > close + SECOND)
