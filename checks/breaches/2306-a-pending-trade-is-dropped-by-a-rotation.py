#!/usr/bin/env python3
"""A trade that was answered PENDING never reaches the log, although its node does not crash and it has minutes left.

Promise (docs/integrate/api.md, Retrying): "`PENDING` from a call that did not wait can be lost if the node crashes."
ledger.proto: PENDING is "On its way to the log". docs/operate/governance.md, Rotating keys: "What was made under the old keys
counts for ten more minutes [...] So trades in flight go on".

What happens: a hands in a plain Submit without `wait`, and gets PENDING. The leader dies with the send unread, and a's node is
paused for 12 s. Governance rotates b's keys meanwhile. a's node wakes, and never sends the trade again. GetTrade says UNKNOWN, and a
client that follows the updates is never told an outcome.

Cause: a plain trade is sealed once, in `submit_with` (crates/participant/src/snapshot/submissions/trade_command.rs). When the first
send has lapsed, `advance` fails in `check_keys_are_current` with STALE_REGISTRY. `PendingCommand::poll` (commands.rs) takes that for
retryable, and offers the same stale request until its expiry, although the node has the legs and could seal them afresh.

CONTROL=1 leaves out the rotation.
"""
from harness import *


def scenario():
    cluster = Cluster({"central-bank": 1, "a": 1, "b": 1}, sequencers=4)
    cluster.up()
    cluster.fund("a", 1000)
    cluster.grant("b", "a", "EUR")
    leader = next(node for node in cluster.nodes if node.startswith("sequencer") and cluster.health(node)["leader"])
    expiry, link = int(cluster.call("a", "offset")["now"]) + 300 * 10**6, cluster.connect("a")
    cluster.send_signal(signal.SIGSTOP, leader)
    cluster.send(link, "a", "submit", {"submitter": "a", "trade_id": "t", "legs": [leg("a", "b", 700)], "expires_at": expiry})
    answer = json.load(link.getresponse())
    cluster.send_signal(signal.SIGSTOP, "a")
    cluster.kill(leader)
    assert outcome(answer) == "PENDING", answer
    cluster.up(leader)
    if not os.environ.get("CONTROL"):
        cluster.cli("govern", "rotate-keys", "b")
    time.sleep(12)
    assert cluster.shows("b", "a", "t") == "UNKNOWN", "the first send was not lost"
    cluster.send_signal(signal.SIGCONT, "a")
    assert cluster.becomes_ready("a", 30)
    if not until(lambda: cluster.shows("a", "a", "t") != "UNKNOWN", 30):
        cluster.settle("a", "later", leg("a", "b", 1))
        raise Broken("the trade that was answered PENDING is UNKNOWN 30 s after its node woke, and a later one has committed")
    return "the node saw the trade into the log"


run(scenario)
