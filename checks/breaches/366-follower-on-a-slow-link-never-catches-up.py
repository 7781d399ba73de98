#!/usr/bin/env python3
"""docs/recovery.md: with a minority down, ordering "goes on". A sequencer has fallen some MB behind, and is reached at 0.5 MB/s. Another
then stops. The leader repeats a full append with every heartbeat, which jams the link, so the ledger stands still far longer than the link needs.
With CONTROL=1 the link is fast."""
from harness import *
import socket

SEQUENCERS = ["sequencer-%d" % n for n in range(3)]
BEHIND_BYTES, SLOW_BYTES_PER_S = 6e6, 100e6 if os.environ.get("CONTROL") == "1" else 0.5e6


class Link:
    """All connections to one address share it. While it is cut, they are closed."""

    def __init__(self, ip, target):
        self.target, self.bytes_per_s, self.is_cut, self.free_at, self.carried, self.lock = target, 1e9, False, 0, 0, threading.Lock()
        self.listener = socket.create_server((ip, 0))
        self.address = "%s:%d" % self.listener.getsockname()
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near, far = self.listener.accept()[0], socket.socket()
            if self.is_cut or far.connect_ex(self.target):
                near.close()
                continue
            for source, sink in (near, far), (far, near):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pump, args=(source, sink, source is near), daemon=True).start()

    def pump(self, source, sink, is_inbound):
        try:
            while (data := source.recv(8192)) and not self.is_cut:
                if is_inbound:
                    with self.lock:
                        self.free_at = due = max(self.free_at, time.time() - 0.01) + len(data) / self.bytes_per_s
                        self.carried += len(data)
                    time.sleep(max(0, due - time.time()))
                sink.sendall(data)
        except OSError:
            pass
        source.close(), sink.close()


def scenario():
    c = Cluster({"central-bank": 1})
    follower, address = "sequencer-2", c.setting("nodes/sequencer-2/node.toml", "listen")
    link = Link(c.ip, (c.ip, int(address.split(":")[1])))
    for node in SEQUENCERS[:2]:
        path = "%s/nodes/%s/node.toml" % (c.dir, node)
        text = open(path).read()
        open(path, "w").write(text.replace(address, link.address))
    c.up()
    link.is_cut = True
    logged = lambda: max(c.health(it).get("sequenced_bytes", 0) for it in SEQUENCERS)
    c.traffic(60, stop=lambda: logged() > BEHIND_BYTES)
    lacking = logged() - c.health(follower)["sequenced_bytes"]
    assert lacking > BEHIND_BYTES * 0.9, lacking

    leader = next(it for it in SEQUENCERS[:2] if c.health(it)["leader"])
    c.kill(next(it for it in SEQUENCERS[:2] if it != leader))
    link.bytes_per_s, link.is_cut, link.carried, began = SLOW_BYTES_PER_S, False, 0, time.time()
    needs_s = lacking / SLOW_BYTES_PER_S
    goes_on = until(lambda: c.health(follower).get("offset", 0) > began * 1e6, 2 * needs_s + 10)
    said = "%.0f s, in which the link carried %.1f MB. It needs %.0f s for the %.1f MB that were lacking" % (time.time() - began, link.carried / 1e6, needs_s, lacking / 1e6)
    if not goes_on:
        raise Broken("nothing was ordered for " + said)
    return "the log went on after " + said


run(scenario)
