"""The business that format 7 brought: sub-accounts, freezes, coupons and a maturity.

The dealer's clients hold the bonds. An event's or a trade's id says in what state it is saved.
"""

from dealing import SECOND, now
from release import FAR, Release, wait_until

CLIENTS = ["dealer/client-1", "dealer/client-2"]
FAR_AHEAD = 50 * 365 * 86_400 * SECOND


def hold(release: Release) -> None:
    """Each client holds 100 of each bond. The registrar can pay from its main account alone."""
    for account in [*CLIENTS, "dealer/closed"]:
        release.run(f"accounts open {account} --as dealer")
    release.run("accounts close dealer/closed --as dealer")
    release.run("accounts open registrar/coupons --as registrar")
    terms = f"--rights receive --limit 1000 --for {FAR}"
    release.run(f"mandate grant central-bank CHF {terms} --as registrar")
    release.run("issue 20 CHF --to registrar --as central-bank")
    for bond in "XS0003", "XS0004", "XS0005":
        release.run(f"govern add-instrument {bond} --kind bond --issuer registrar")
        release.run(f"mandate grant registrar {bond} {terms} --as dealer")
        for account in CLIENTS:
            release.run(f"issue 100 {bond} --to {account} --as registrar")


def wait_for_event(release: Release, event: str, field: str, value: int) -> None:
    def is_so() -> bool:
        events = [it for page in release.run("events list --as registrar") for it in page["events"]]
        return any(it["event_id"] == event and int(it[field]) == value for it in events)

    wait_until(f"{event} has {value} {field}", is_so)


def announce(release: Release) -> None:
    def coupon(event: str, time: int, terms: str = "") -> None:
        times = f"--record-at {time} --pay-from {time}"
        release.run(
            f"events coupon {event} XS0003 --currency CHF --rate 1/10 {times} {terms} --as registrar"
        )

    coupon("paid", now(release))
    wait_for_event(release, "paid", "paid", 20)
    coupon("unfunded", now(release), "--account registrar/coupons")
    wait_for_event(release, "unfunded", "due", 20)
    for event in "announced", "cancelled":
        coupon(event, now(release) + FAR_AHEAD)
    release.run("events cancel cancelled --as registrar")
    at = now(release) + 3 * SECOND
    release.run(f"govern set-maturity XS0004 --at {at} --currency CHF --price 2/1")
    release.run("events redemption unredeemed XS0004 --as registrar")
    wait_for_event(release, "unredeemed", "due", 400)


def bar(release: Release) -> None:
    """Each client's delivery to the broker is matched and funded, and waits for one bar alone."""
    release.run(f"accounts freeze {CLIENTS[0]} --as dealer")
    release.run(f"accounts freeze {CLIENTS[1]} --instrument XS0003 --as registrar")
    for trade_id, account, bond in [
        ("frozen-by-owner", CLIENTS[0], "XS0003"),
        ("frozen-by-issuer", CLIENTS[1], "XS0003"),
        ("suspended", CLIENTS[1], "XS0005"),
    ]:
        shared, leg = f"--id {trade_id} --settle-within {FAR}", f"'5 {bond} from {account} to broker'"
        terms = f"--coordinator dealer {shared} --priority high {leg}"
        release.run(f"instruct --as dealer {terms}")
        release.run(f"instruct --as broker --hold {terms}")
        release.run(f"coordinate --as dealer {shared} dealer broker")
    release.run("govern suspend --instrument XS0005")
    for trade_id in "frozen-by-owner", "frozen-by-issuer", "suspended":
        release.run(f"instructions amend {trade_id} --coordinator dealer --release --as broker")


def keep(release: Release) -> None:
    hold(release)
    announce(release)
    bar(release)
