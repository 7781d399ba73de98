"""Scenarios about the calendar, amendments that a lost log must not undo, and the end of a pruned history."""

import json
import time
from pathlib import Path
from typing import Any

from disasters import copy_disks, put_back
from harness import Cluster, leg, until
from support import (
    SEQUENCERS,
    Party,
    ahead,
    all_serve,
    bank,
    deal,
    edit,
    issue,
    must,
    scenario,
    state,
    way_on,
)  # fmt: skip


def set_calendar(c: Cluster, *days: tuple[int, int], cut_off: int | None = None) -> None:
    """Each day is given by its opening and its close, which by default is also its cut-off."""
    file = Path(c.root, "calendar.json")
    listed = [
        {"date": f"2031-03-{number:02}", "opens_at": opens, "cash_cut_off": cut_off or closes, "closes_at": closes}
        for number, (opens, closes) in enumerate(days, 1)
    ]
    file.write_text(json.dumps({"days": listed}))
    c.cli("govern", "set-calendar", str(file))


def obstacles(status: dict[str, Any]) -> list[str]:
    return [obstacle["kind"] for obstacle in status["waiting_for"]]


@scenario
def a_new_calendar_counts_at_once() -> str:
    """I45"""
    c, cash, a, b = bank(replicas=2)
    twins, payment = [a, Party(c, "bank-a", 1)], leg("bank-a", "bank-b", 5)
    opens, settle_by = ahead(0), ahead(900)

    def agree(name: str) -> None:
        for side in (a, b):
            side.instruct("bank-b", name, payment, settle_from=opens, settle_by=settle_by)
        b.coordinate(name, "bank-a", "bank-b", settle_by=settle_by)

    def fails(name: str) -> None:
        time.sleep(4)
        for status in (twin.instruction("bank-b", name) for twin in twins):
            must(state(status) == "PENDING" and status["failing"] and "KIND_CLOSED" in obstacles(status), status)

    def settles(name: str, not_before: int) -> None:
        must(until(lambda: state(a.instruction("bank-b", name)) == "SETTLED", 30), a.instruction("bank-b", name))
        must(int(a.instruction("bank-b", name)["attempts"][-1]["requested_at"]) >= not_before, name, "settled too soon")

    set_calendar(c, (opens, ahead(600)))
    agree("shortened")
    must(not a.instruction("bank-b", "shortened")["failing"], "it is failing before the cut-off")
    set_calendar(c, (opens, ahead(600)), cut_off=ahead(-0.01))
    issue(cash, "bank-a", 10)
    fails("shortened")
    extended = ahead(0)
    set_calendar(c, (opens, ahead(600)))
    settles("shortened", extended)

    set_calendar(c, first := (opens, ahead(3)))
    time.sleep(3)
    agree("rolled")
    c.kill("bank-a", "bank-a-1")
    c.wipe("bank-a")
    c.up("bank-a", "bank-a-1")
    fails("rolled")
    set_calendar(c, first, (next_opening := ahead(5), ahead(600)))
    settles("rolled", next_opening)
    return "a day that was cut short stopped a funded trade, and an extension and a new day each let one settle"


@scenario
def offers_match_though_their_opening_moves() -> str:
    """D3"""
    c, cash, a, _ = bank(replicas=2)
    issue(cash, "bank-a", 100)

    def offer(words: str, party: str, quantity: int) -> None:
        terms = f"--reference o{quantity} --settle-from 2031-03-01 --settle-within 1h --as {party}"
        c.cli("offer", *words.format(quantity).split(), *terms.split())

    sides = [("deliver {} EUR --to bank-b", "bank-a"), ("receive {} EUR --from bank-a", "bank-b")]
    for quantity, (first, second) in enumerate([sides, sides[::-1]], 1):
        set_calendar(c, (ahead(10), ahead(900)))
        offer(*first, quantity)
        set_calendar(c, (ahead(2 if quantity == 1 else 15), ahead(900)))
        offer(*second, quantity)
    must(until(lambda: c.balance("bank-b") == 3, 60), a.call("offers", party="bank-a"))
    return "offers for one date matched although its opening moved between them, and then settled"


@scenario
def a_lost_log_freezes_what_was_held() -> str:
    """I46"""
    c, cash, a, b = bank("backup_interval_ms = 500", replicas=2)
    twins, names = [a, Party(c, "bank-a", 1)], ["held", "shortened", "kept"]
    for name in names:
        deal(a, b, name, 10, 900)
    terms = {"reference": "held", "instrument": "EUR", "quantity": 10, "settle_by": ahead(900)}
    a.call("make-offer", party="bank-a", counterparty="bank-b", direction="DIRECTION_DELIVER", **terms)
    b.call("make-offer", party="bank-b", counterparty="bank-a", direction="DIRECTION_RECEIVE", **terms)
    time.sleep(2)
    copy_disks(c, SEQUENCERS, "old")
    time.sleep(2)

    amendments = [
        a.call("amend-instruction", party="bank-a", coordinator="bank-b", trade_id="held", hold="HOLD_ON"),
        a.call("amend-instruction", party="bank-a", coordinator="bank-b", trade_id="shortened", settle_by=ahead(8), if_revision=0),
        a.call("amend-offer", party="bank-a", reference="held", hold="HOLD_ON"),
    ]
    assert not any("error" in answer for answer in amendments), amendments
    time.sleep(1.5)
    c.kill("bank-a", "bank-a-1", *SEQUENCERS)
    put_back(c, SEQUENCERS, "old")
    c.wipe("bank-a-1")
    c.start("bank-a", "bank-a-1", *SEQUENCERS)
    assert way_on(c) < int(amendments[0]["offset"]), "the amendments were not lost"
    must(all_serve(c, 90), "not all nodes serve after the way on")
    issue(cash, "bank-a", 100)
    deal(a, b, "kept", 10, None, by=a.instruction("bank-b", "kept")["settle_by"])
    must(until(lambda: state(a.instruction("bank-b", "kept")) == "SETTLED", 40), a.instruction("bank-b", "kept"))
    time.sleep(4)
    for twin in twins:
        ends = [state(twin.instruction("bank-b", name)) for name in names]
        offer = twin.call("offer", party="bank-a", reference="held")
        must(ends == ["PENDING", "PENDING", "SETTLED"] and state(offer) == "PENDING", ends, offer)
    must(c.balance("bank-b") == 10, "more was paid than the one trade that was given again")
    return "after `resume-log` had given up two holds and an earlier deadline, only what was given again settled"


@scenario
def the_last_page_says_what_is_pruned() -> str:
    """R10"""
    c, cash, a, b = bank()
    for node in ("bank-a", "bank-b"):
        c.kill(node)
        edit(c, node, r"^history_seconds = .*", "history_seconds = 10")
        c.up(node)
    offsets, deadline, pruned = [], time.time() + 120, 0
    while pruned < 10 and time.time() < deadline:
        offsets.append(issue(cash, "bank-a", len(offsets) + 1))
        if len(offsets) == 5:
            c.kill("bank-a")
            c.wipe("bank-a")
            c.up("bank-a")
        c.balance("bank-a", at_least=offsets[-1])
        pages = list(a.pages("updates", page_size=7))
        shown = [int(update["legs"][0]["amount"]) for page in pages for update in page["updates"]]
        through, gone = int(pages[-1]["pruned_through"]), len(offsets) - len(shown)
        must(shown == list(range(len(offsets), gone, -1)), "the pages have a gap:", shown)
        must(through or not gone, gone, "updates are gone, and the last page does not say so")
        must(through <= ahead(-10), "it says that", through, "is pruned, which is within the history")
        pruned += bool(gone)
        time.sleep(0.5)
    assert pruned, "nothing was ever pruned"
    must(not int(list(b.pages("updates"))[-1]["pruned_through"]), "a party with no history is told that some is pruned")
    return f"{pruned} of {len(offsets)} listings were short, and each of those said so"
