#!/usr/bin/env python3
"""I19: "Time that runs out under overload ends as OVERLOADED_UNTIL_DEADLINE". The log has no room for new work, so every call gets OVERLOADED.
A funded offer and a funded instruction, each with 3 s to settle, are sent again for as long as the node says so. The instruction ends as
OVERLOADED_UNTIL_DEADLINE, and the offer as EXPIRED. The overload here is an object store that is away, since that needs no luck. Load
gives the same: these are 9 of the 21 fundable expiries of one run of `bench --offers` beyond capacity, and the second script has the other 12.

`MakeOffer::step` (participant/src/commands/offers.rs) answers Code::Expired for any offer that is not in the log by its time, where a trade or
an instruction asks `overload::missed`. With CONTROL=1 there is no overload, and both settle."""
from concurrent.futures import ThreadPoolExecutor

from harness import *
from stress import CONTROL, end_of, insist, offer

SETTINGS = "[retention]\nsegment_bytes = 65536\nlocal_bytes = 131072\nbacklog_bytes = 1048576"


def overload(c):
    def is_refused():
        link = c.connect("central-bank")
        legs = [leg("central-bank", "central-bank", 1, kind="KIND_ISSUE", memo="x" * 4000)] * 8
        c.send(link, "central-bank", "submit", {"submitter": "central-bank", "trade_id": f"t{random.getrandbits(64):x}", "legs": legs})
        return outcome(json.load(link.getresponse())) == "error OVERLOADED"

    os.rename(c.dir + "/objects", c.dir + "/away"), open(c.dir + "/objects", "w").close()
    assert until(lambda: any(is_refused() for _ in range(3)), 40), "no call was refused"
    assert all(is_refused() or time.sleep(0.1) for _ in range(3))
    time.sleep(2)


def scenario():
    c = Cluster(dict.fromkeys(["central-bank", "registrar", "bank-a", "bank-b"], 1), SETTINGS, sequencers=4)
    c.up(), c.fund("bank-a", 1000), c.fund("bank-b", 1000, "XS1", "registrar")
    CONTROL or overload(c)
    by = c.now("bank-a") + 3 * 10**6
    trade = {"coordinator": "bank-a", "trade_id": "i1", "settle_by": by, "wait": True}
    legs = [leg("bank-b", "bank-a", 1, "XS1"), leg("bank-a", "bank-b", 1)]
    calls = [("bank-a", offer("bank-a", "RECEIVE", "bank-b", "o1", settle_by=by, wait=True)),
             ("bank-b", offer("bank-b", "DELIVER", "bank-a", "o1", settle_by=by, wait=True)),
             ("bank-a", {"instruct": {"party": "bank-a", "legs": legs, **trade}}),
             ("bank-b", {"instruct": {"party": "bank-b", "legs": legs, **trade}}),
             ("bank-a", {"coordinate": {"sides": ["bank-a", "bank-b"], **trade}})]
    with ThreadPoolExecutor(len(calls)) as pool:
        ends = list(pool.map(lambda it: end_of(insist(c, it[0], [it[1]])[0]), calls))
    said = f"the two offers ended as {ends[:2]}, and the same trade by instructions as {ends[2:]}"
    assert set(ends[2:]) == {"COMMITTED" if CONTROL else "OVERLOADED_UNTIL_DEADLINE"}, said
    if "EXPIRED" in ends[:2]:
        raise Broken(said)
    return said


run(scenario)
