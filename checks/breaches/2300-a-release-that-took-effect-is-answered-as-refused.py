#!/usr/bin/env python3
"""A release that has taken effect, and has let the payment settle or will, fails with ID_CONFLICT: "nothing was amended".

Promise (ledger.proto): "A failed call changes nothing, unless its code is `UNAVAILABLE` or `INTERNAL`."
docs/integrate/api.md, Retrying: "A node's other errors say that this one try changed nothing."

What happens: a's payment is on hold, at revision 0. One desk releases it with `if_revision: 0`, at a replica which then
pauses for half a second. The release is sequenced, and makes revision 1. A second desk then raises the priority at
the twin, which makes revision 2. The first replica reads both at once, and answers the release with ID_CONFLICT, "The revision
is 2 and not 0, so nothing was amended". The desk believes that the hold stands, and the payment settles as soon as b instructs.
The libraries give `if_revision` by themselves.

Cause: `amend` in crates/participant/src/snapshot/submissions/amend.rs calls `check_revision` at every look, also after the call
has sent its notice, and that passes only the very next revision. `Amend::step` (commands/amendment.rs) hands the problem on,
although its carried barrier proves that its own notice is in the log.

CONTROL=1 leaves out the second desk's amendment.
"""
from harness import *


def send_and_pause(cluster, path, body):
    """Replica a-1 is paused just after it has sent the call on. The sequencers wait for a moment, so that the timing is sure."""
    link, sequencers = cluster.connect("a", 1), [node for node in cluster.nodes if node.startswith("sequencer")]
    cluster.send_signal(signal.SIGSTOP, *sequencers)
    cluster.send(link, "a", path, body)
    time.sleep(0.1)
    cluster.send_signal(signal.SIGSTOP, "a-1")
    cluster.send_signal(signal.SIGCONT, *sequencers)
    return link


def scenario():
    cluster = Cluster({"central-bank": 1, "a": 2, "b": 1}, sequencers=4)
    cluster.up()
    cluster.fund("a", 1000)
    key, legs = {"coordinator": "b", "trade_id": "t"}, [leg("a", "b", 700)]
    offset = cluster.call("a", "instruct", party="a", legs=legs, settle_by=FAR, hold=True, **key)["offset"]
    status = lambda replica=0: cluster.call("a", "instruction", replica, party="a", min_offset=offset, **key)
    assert status(1)["hold"]

    link = send_and_pause(cluster, "amend-instruction", dict(party="a", hold="HOLD_OFF", if_revision=0, **key))
    assert until(lambda: not status()["hold"], 2), "the release was not sequenced"
    if not os.environ.get("CONTROL"):
        assert "error" not in cluster.call("a", "amend-instruction", party="a", priority="PRIORITY_HIGH", **key)
    time.sleep(0.3)
    cluster.send_signal(signal.SIGCONT, "a-1")
    error = json.load(link.getresponse()).get("error")

    cluster.call("b", "instruct", party="b", legs=legs, settle_by=FAR, **key)
    cluster.call("b", "coordinate", sides=["a", "b"], settle_by=FAR, **key)
    assert until(lambda: status()["state"] == "STATE_SETTLED", 30)
    if error and error["code"] not in ("UNAVAILABLE", "INTERNAL"):
        raise Broken("the only release failed with {} ({}), and yet the hold is lifted and a has paid 700".format(error["code"], error["message"][:56]))
    return "the release took effect, and its answer did not deny that"


run(scenario)
