#!/usr/bin/env python3
"""I19: "Time that runs out under overload ends as OVERLOADED_UNTIL_DEADLINE"; only an unfunded, mismatched, suspended, held, out-of-hours or
cancelled-on one expires whatever the load. All nodes share one core, and two banks send each other funded offers with 3 s to settle, at well
over what that core can take. Each call is repeated for as long as the node says so. Where overload lets one side of a trade in and keeps the other
out, an offer to deliver ends as OVERLOADED_UNTIL_DEADLINE, and an offer to receive as EXPIRED. Only offers that were made after 2 s of refusals count.
This is what `bench --offers` shows beyond capacity.

An unmatched offer to receive has no instruction, and only an instruction's end asks `overload::may_have_stopped`. `on_offer_timer` and
`ends_unmatched` (participant/src/core/offer/life_cycle.rs) set Expired without asking. With CONTROL=1 the rate is 100 a second."""
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import *
from stress import CONTROL, end_of, insist, offer, pages, pin

RATE, SECONDS, STEP = 100 if CONTROL else int(os.environ.get("RATE", "4000")), 12, 0.05


def scenario():
    cores = sorted(os.sched_getaffinity(0))
    assert len(cores) >= 2, "it needs two cores"
    c = Cluster(dict.fromkeys(["central-bank", "registrar", "bank-a", "bank-b"], 1), sequencers=4)
    c.up(), c.fund("bank-a", 10**12), c.fund("bank-b", 10**12, "XS1", "registrar")
    pin(c, cores[:1], *c.nodes), os.sched_setaffinity(0, cores[1:])
    sides, began, each = (("bank-a", "RECEIVE", "bank-b"), ("bank-b", "DELIVER", "bank-a")), time.time(), int(RATE * STEP)
    with ThreadPoolExecutor(400) as pool:
        for step in range(int(SECONDS / STEP)):
            time.sleep(max(0, began + step * STEP - time.time()))
            by = int((time.time() + 3) * 1e6)
            for side in sides:
                pool.submit(insist, c, side[0], [offer(*side, f"r{it}", it + 1, settle_by=by) for it in range(step * each, (step + 1) * each)])
    time.sleep(4)
    made = {way: list(pages(c, party, "offers", "offers", include_finished=True)) for party, way, _ in sides}
    told = [int(it["settle_by"]) for it in made["DELIVER"] + made["RECEIVE"] if end_of(it) == "OVERLOADED_UNTIL_DEADLINE"]
    assert CONTROL or told, "there was no overload"
    span = range(2**63) if CONTROL else range(min(told) + 2 * 10**6, max(told))
    ends = {way: dict(Counter(end_of(it) for it in offers if it["reference"] and int(it["settle_by"]) in span)) for way, offers in made.items()}
    said = f"funded offers to deliver ended as {ends['DELIVER']}, and to receive as {ends['RECEIVE']}"
    if any("EXPIRED" in it for it in ends.values()):
        raise Broken(said)
    return said


run(scenario)
