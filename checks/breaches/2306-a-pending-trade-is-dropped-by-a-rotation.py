#!/usr/bin/env python3
"""A trade that was answered PENDING never reaches the log, although its node does not crash and it has minutes left.

Promise (ledger.proto): PENDING means that the log has the trade. A call that fails as retryable instead is sent again, and then settles once.

a hands in a plain Submit without `wait`. The leader dies with the send unread, and a's node is paused for 12 s. Governance rotates b's keys
meanwhile. With the bug the call had been answered PENDING at once, and the node could never send the trade again, since it was sealed under the old keys.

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
    trade = {"submitter": "a", "trade_id": "t", "legs": [leg("a", "b", 700)], "expires_at": expiry}
    cluster.send(link, "a", "submit", trade)
    time.sleep(0.05)
    cluster.send_signal(signal.SIGSTOP, "a")
    cluster.kill(leader)
    cluster.up(leader)
    if not os.environ.get("CONTROL"):
        cluster.cli("govern", "rotate-keys", "b")
    time.sleep(12)
    assert cluster.shows("b", "a", "t") == "UNKNOWN", "the first send was not lost"
    cluster.send_signal(signal.SIGCONT, "a")
    assert cluster.becomes_ready("a", 30)
    answer = json.load(link.getresponse())
    said = outcome(answer)
    if answer.get("error", {}).get("retryable"):
        answer = cluster.call("a", "submit", **trade)
    if outcome(answer) not in ("PENDING", "COMMITTED"):
        raise Broken(f"the call was answered {said}, and in the end {outcome(answer)}")
    if not until(lambda: cluster.shows("b", "a", "t") == "COMMITTED", 30):
        raise Broken(f"the trade that was answered {outcome(answer)} is {cluster.shows('b', 'a', 't')} 30 s after its node woke")
    if (paid := cluster.balance("b")) != 700:
        raise Broken(f"b has got {paid}")
    return f"the call was answered {said}, and the trade settled once"


run(scenario)
