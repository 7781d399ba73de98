#!/usr/bin/env python3
"""I19, and instructions.md: "An instruction or a trade whose time runs out while the ledger, or a node that it needs, is overloaded ends with
OVERLOADED_UNTIL_DEADLINE in place of EXPIRED". All nodes share one core. bank-b instructs funded payments that bank-a instructs and coordinates, each with an `expires_at`
3 s ahead, at well over what that core can take. Each call is repeated for as long as the node says so. Of trades that overload stops, the
coordinator is told so, and the other side is told EXPIRED. Only those count whose time ended over 2 s into the overload.

`overload::may_have_stopped` (participant/src/overload.rs) is false for whatever is not `is_seen_through`, which is every side's instruction that
has an expiry and no settle-by time. That is the default. With CONTROL=1 the rate is 100 a second."""
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import *
from stress import CONTROL, end_of, insist, pages, pin

RATE, SECONDS, STEP = 100 if CONTROL else int(os.environ.get("RATE", "3000")), 12, 0.05
TIME = os.environ.get("TIME", "expires_at")


def scenario():
    cores = sorted(os.sched_getaffinity(0))
    assert len(cores) >= 2, "it needs two cores"
    c = Cluster(dict.fromkeys(["central-bank", "bank-a", "bank-b"], 1), sequencers=4)
    c.up(), c.fund("bank-b", 10**12)
    pin(c, cores[:1], *c.nodes), os.sched_setaffinity(0, cores[1:])
    began, each, legs = time.time(), int(RATE * STEP), [leg("bank-b", "bank-a", 1)]
    with ThreadPoolExecutor(400) as pool:
        for step in range(int(SECONDS / STEP)):
            time.sleep(max(0, began + step * STEP - time.time()))
            trades = [{"coordinator": "bank-a", "trade_id": f"t{step}.{it}", TIME: int((time.time() + 3) * 1e6)} for it in range(each)]
            pool.submit(insist, c, "bank-b", [{"instruct": {"party": "bank-b", "legs": legs, **it}} for it in trades])
            pool.submit(insist, c, "bank-a", [call for it in trades for call in ({"instruct": {"party": "bank-a", "legs": legs, **it}}, {"coordinate": {"sides": ["bank-a", "bank-b"], **it}})])
    time.sleep(4)
    made = {party: [it for it in pages(c, party, "instructions", "instructions", include_finished=True) if int(it[TIME])] for party in ("bank-a", "bank-b")}
    told = [int(it[TIME]) for it in made["bank-a"] + made["bank-b"] if end_of(it) == "OVERLOADED_UNTIL_DEADLINE"]
    assert CONTROL or told, "there was no overload"
    span = range(2**63) if CONTROL else range(min(told) + 2 * 10**6, max(told))
    ends = {party: dict(Counter(end_of(it) for it in own if int(it[TIME]) in span)) for party, own in made.items()}
    said = f"the coordinator's instructions ended as {ends['bank-a']}, and the funded side's as {ends['bank-b']}"
    if "EXPIRED" in ends["bank-b"]:
        raise Broken(said)
    return said


run(scenario)
