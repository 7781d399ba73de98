#!/usr/bin/env python3
"""docs/integrate/instructions.md: "`CancelInstruction` succeeds once the instruction can never settle, also if it has already expired."

a has instructed a payment to b, with a day's time. b instructs with a short time and does not coordinate, so a's instruction expires
with b's. a cancels, and is told that this has succeeded. The sequencers then come back on disks from before b's instruction, and
governance resumes the log. b instructs again, and a must not pay. CONTROL=1 has a cancel before b's time is over.
"""
from harness import *

SEQUENCERS = [f"sequencer-{n}" for n in range(4)]


def copy_disks(cluster):
    time.sleep(1)
    cluster.send_signal(signal.SIGSTOP, *SEQUENCERS)
    time.sleep(0.2)
    for node in SEQUENCERS:
        shutil.copytree(f"{cluster.dir}/nodes/{node}/data", f"{cluster.root}/{node}")
    cluster.send_signal(signal.SIGCONT, *SEQUENCERS)
    time.sleep(3)


def resume_from_copies(cluster):
    def all_ready():
        cluster.start(*[node for node in cluster.nodes if cluster.processes[node].poll() is not None])  # As `harbourline run` does.
        return all(cluster.health(node)["ready"] for node in cluster.nodes)

    time.sleep(3)
    cluster.kill(*SEQUENCERS)
    cluster.wipe(*SEQUENCERS)
    for node in SEQUENCERS:
        os.rename(f"{cluster.root}/{node}", f"{cluster.dir}/nodes/{node}/data")
    cluster.start(*SEQUENCERS)
    assert until(lambda: all("LOG_LOST" in cluster.health(node).get("alarms", ()) for node in SEQUENCERS), 60), "the old disks were not noticed"
    after = re.search(r"after offset (\d+)", cluster.cli("govern", "resume-log", check=False)).group(1)
    cluster.cli("govern", "resume-log", "--lost-after", after)
    assert until(all_ready, 60), "the ledger did not go on"


def scenario():
    cluster = Cluster({"central-bank": 1, "a": 1, "b": 1}, sequencers=4)
    cluster.up()
    cluster.fund("a", 1000)
    key = {"coordinator": "b", "trade_id": "t"}
    instruct = lambda party, by: outcome(cluster.call(party, "instruct", party=party, legs=[leg("a", "b", 700)], settle_by=by, **key))
    state = lambda: cluster.call("a", "instruction", party="a", **key)["state"]
    assert instruct("a", FAR) == "PENDING"
    copy_disks(cluster)
    assert instruct("b", int(cluster.call("b", "offset")["now"]) + 3 * 10**6) == "PENDING"
    assert os.environ.get("CONTROL") or until(lambda: state() == "STATE_EXPIRED", 20)
    assert "error" not in cluster.call("a", "cancel-instruction", party="a", **key)
    resume_from_copies(cluster)
    instruct("b", FAR)
    cluster.call("b", "coordinate", sides=["a", "b"], settle_by=FAR, **key)
    if until(lambda: state() == "STATE_SETTLED", 10):
        raise Broken("a's cancellation had succeeded, and after resume-log the instruction settled: a has {} of 1000 EUR".format(int(cluster.balance("a"))))
    return "the instruction is frozen, and nothing was paid"


run(scenario)
