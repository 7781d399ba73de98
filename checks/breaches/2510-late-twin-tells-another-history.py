#!/usr/bin/env python3
"""instructions.md, "Following": "Changes come in offset order, are the same at every replica". upgrade.md: a late member "catches up, on its old
disk", and a new build keeps "the old behaviour unless `protocol.allows`" another.

While format 4 runs, bank-a coordinates a trade with a side that is suspended, and its twin is down. The twin comes back with the new release, and
reads the same log. It tells the changes of that instruction otherwise than the first replica has done and still does. Nothing else differs.

Cause: `MatchState::assess` in crates/participant/src/matching.rs now holds a release back for a suspension of any named side, where format 4
looked only at the party's own legs. No `Feature` gates that, although it decides the obstacles that are stored.

CONTROL=1 has the twin catch up before the binaries are replaced."""
import harness
from harness import *


def changes(c, replica, through):
    link, found = c.connect("bank-a", replica), []
    headers = {"authorization": "Bearer " + c.setting("clients/bank-a.toml", "token")}
    link.request("GET", "/v1/updates/stream?party=bank-a&instructions=true", None, headers)
    for line in link.getresponse():
        batch = json.loads(line)
        found += [(it["offset"], it["state"], *[each["kind"] for each in it["waiting_for"]]) for it in batch["instructions"] if int(it["offset"]) <= through]
        if int(batch["offset"]) >= through:
            return found


def scenario():
    harness.BINARY = os.path.abspath(os.environ["OLD_HARBOURLINE"])
    c = Cluster({"central-bank": 1, "bank-a": 2, "bank-b": 1, "bank-c": 1})
    c.up()
    c.fund("bank-a", 100)
    c.kill("bank-a-1", number=signal.SIGTERM)
    c.fund("bank-b", 100)
    first, second, terms = leg("bank-a", "bank-b", 5), leg("bank-b", "bank-c", 5), {"coordinator": "bank-a", "trade_id": "t1", "settle_by": FAR}
    for party, legs in ("bank-a", [first]), ("bank-b", [first, second]), ("bank-c", [second]):
        c.call(party, "instruct", party=party, legs=legs, **terms)
    time.sleep(2)
    c.cli("govern", "suspend", "--party", "bank-c")
    c.call("bank-a", "coordinate", sides=["bank-a", "bank-b", "bank-c"], **terms)
    time.sleep(2)
    through = int(c.call("bank-a", "offset")["offset"])
    if os.environ.get("CONTROL"):
        c.up("bank-a-1")
    c.kill(*list(c.processes), number=signal.SIGTERM)
    harness.BINARY = BINARY
    c.up()
    one, other = changes(c, 0, through), changes(c, 1, through)
    if one != other:
        raise Broken(f"up to one offset, only the first replica tells {[it for it in one if it not in other]}, and only its twin {[it for it in other if it not in one]}")
    return f"both replicas tell the same {len(one)} changes"


run(scenario)
