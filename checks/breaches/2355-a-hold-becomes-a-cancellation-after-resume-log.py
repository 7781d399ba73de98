#!/usr/bin/env python3
"""docs/operate/recovery.md, The way on: "Revocations, cancellations and holds survive. Each node keeps its own copies, and makes them again".
docs/integrate/dates.md: a held instruction "does not settle until it is released". (N184, I46, I3)

An instruction is given under format 4. The ledger is upgraded while the object store is away, and the party puts the instruction on hold. The sequencers
come back on disks from before the upgrade, and a governor who has no copy of that change resumes the log, and then repeats the upgrade as step 5 says.
The instruction is now CANCELLED, although nobody cancelled it. It cannot be released, and its id is used up. No page says so.

Cause: a hold that format 4 cannot express is made again as a cancellation (crates/participant/src/core/recovery/retractions.rs, the fix of bug 1320).
With CONTROL=1 the governor has the copy of the upgrade."""
import harness
from harness import *

SEQUENCERS = [f"sequencer-{n}" for n in range(3)]


def scenario():
    harness.BINARY = os.path.abspath(os.environ["OLD_HARBOURLINE"])
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, object_server=True)
    harness.BINARY = BINARY
    c.up()
    key = {"coordinator": "bank-b", "trade_id": "t"}
    for party in "bank-a", "bank-b":
        assert outcome(c.call(party, "instruct", party=party, legs=[leg("bank-a", "bank-b", 100)], settle_by=FAR, **key)) == "PENDING"
    assert outcome(c.call("bank-b", "coordinate", sides=["bank-a", "bank-b"], settle_by=FAR, **key)) == "PENDING"
    time.sleep(2)
    c.send_signal(signal.SIGSTOP, *SEQUENCERS), time.sleep(0.2)
    for node in SEQUENCERS:
        shutil.copytree(f"{c.dir}/nodes/{node}/data", f"{c.root}/{node}")
    c.send_signal(signal.SIGCONT, *SEQUENCERS), time.sleep(4)
    c.kill("objects-0")
    c.cli("govern", "upgrade")
    assert c.call("bank-a", "amend-instruction", party="bank-a", hold="HOLD_ON", **key)["hold"]
    time.sleep(2)
    if not os.environ.get("CONTROL"):
        shutil.rmtree(c.dir + "/governance/changes")

    def all_ready():
        c.start(*[node for node in c.nodes if c.processes[node].poll() is not None])  # As `harbourline run` does.
        return all(c.health(node)["ready"] for node in c.nodes)

    c.kill(*SEQUENCERS), c.wipe(*SEQUENCERS)
    for node in SEQUENCERS:
        os.rename(f"{c.root}/{node}", f"{c.dir}/nodes/{node}/data")
    c.up("objects-0"), c.start(*SEQUENCERS)
    assert until(lambda: all("LOG_LOST" in c.health(node).get("alarms", ()) for node in SEQUENCERS), 60)
    c.cli("govern", "resume-log", "--lost-after", re.search(r"after offset (\d+)", c.cli("govern", "resume-log", check=False)).group(1))
    assert until(all_ready, 60)
    c.cli("govern", "upgrade")
    status = c.call("bank-a", "instruction", party="bank-a", **key)
    if not (status["state"] == "STATE_PENDING" and status["hold"]):
        raise Broken("bank-a had only put its instruction on hold, and after resume-log that is " + status["state"])
    return "the hold survived"


run(scenario)
