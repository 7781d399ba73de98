#!/usr/bin/env python3
"""docs/integrate/dates.md, of `if_revision`: "Give it if a call that you have given up on must not take effect after a later one", and
"Once a hold has succeeded, nothing settles until it is lifted."

A funded payment is on hold. bank-a releases it with `if_revision`, at a replica whose link to the sequencers stalls for four seconds. The call fails with
`UNAVAILABLE`. bank-a gives it up and changes its mind. Since it cannot know whether the release has gone out, it puts the hold on at the twin, and is told
that the hold is in force. The link then recovers, the release is logged, and the payment settles. No call was in progress at that time.

The cause: an amendment that is already met is answered after a read barrier and logs nothing (`amend` in participant/src/snapshot/submissions/amend.rs).
So the hold leaves the revision as it was, and the older release still names the current one.
With CONTROL=1 the hold also changes the priority, which makes it count as a revision."""
import contextlib
import socket

from harness import *


class Uplink:
    """Stands between one node and the sequencers. While it is stalled, what is sent either way is delayed, and nothing is lost."""

    def __init__(self, c, node):
        self.flows, path = threading.Event(), f"{c.dir}/nodes/{node}/node.toml"
        self.flows.set()
        text = open(path).read()  # noqa: SIM115
        for address in json.loads(re.search(r"^sequencers = (.*)", text, re.M).group(1)):
            listener = socket.create_server((c.ip, 0))
            text = text.replace(f'"{address}"', '"%s:%d"' % listener.getsockname())  # noqa: UP031
            self.spawn(self.accept, listener, (c.ip, int(address.split(":")[1])))
        open(path, "w").write(text)  # noqa: SIM115

    def spawn(self, work, *arguments):
        def quietly():
            with contextlib.suppress(OSError):
                work(*arguments)

        threading.Thread(target=quietly, daemon=True).start()

    def accept(self, listener, target):
        while True:
            near = listener.accept()[0]
            try:
                far = socket.create_connection(target)
            except OSError:
                near.close()
                continue
            self.spawn(self.copy, near, far), self.spawn(self.copy, far, near)

    def copy(self, source, sink):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(65536):
            self.flows.wait()
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 2, "bank-b": 1}, sequencers=4)
    uplink = Uplink(c, "bank-a")
    c.up()
    c.fund("bank-a", 100)
    terms = {"coordinator": "bank-a", "trade_id": "t1"}
    for party in "bank-a", "bank-b":
        answer = c.call(party, "instruct", party=party, legs=[leg("bank-a", "bank-b", 100)], settle_by=FAR, hold=party == "bank-a", **terms)
        assert "error" not in answer, answer
    assert "error" not in c.call("bank-a", "coordinate", sides=["bank-a", "bank-b"], settle_by=FAR, **terms)
    status = c.call("bank-a", "instruction", party="bank-a", **terms)
    assert status["hold"], status

    uplink.flows.clear()
    link = c.connect("bank-a")
    c.send(link, "bank-a", "amend-instruction", dict(party="bank-a", hold="HOLD_OFF", if_revision=status["revision"], **terms))
    failed = json.load(link.getresponse())
    link.close()
    assert "error" in failed, failed
    more = {"priority": "PRIORITY_LOW"} if os.environ.get("CONTROL") else {}
    held = c.call("bank-a", "amend-instruction", 1, party="bank-a", hold="HOLD_ON", **more, **terms)
    assert held.get("hold"), held
    time.sleep(0.5)
    uplink.flows.set()

    if until(lambda: c.shows("bank-b", "bank-a", "t1") == "COMMITTED", 12):
        raise Broken("a release with `if_revision` failed with {}, a hold then succeeded, and the payment settled all the same".format(failed["error"]["code"]))
    return "the later hold stands"


run(scenario)
