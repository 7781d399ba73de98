#!/usr/bin/env python3
"""docs/operate/recovery.md, The sequencer: "Ordering goes on while a minority is down, frozen or cut off", and the table below that
lists the only cases in which it halts. (F1, F12, N157)

One sequencer of four, the leader, can no longer be reached by any mediator or participant, as when its site's link to the members'
network fails while the link between the sites holds. The other three are whole, and every member reaches them. The leader keeps the
lead for good, the others keep sending every member to it, and no trade settles. All four say that they are ready. Killing that
sequencer would have cost half a second.

Cause: a leader gives way only for what its peers or the object store show (`heir` and `undelivered` in
crates/sequencer/src/consensus/fitness.rs). Nothing tells it that members are calling elsewhere, and followers only redirect them
(`send_on` in crates/sequencer/src/replica/ordering/pending_sessions.rs).

With CONTROL=1 it is a follower that the members cannot reach."""
import socket

from harness import *


class Relay:
    """The members' way to one sequencer."""

    def __init__(self, ip, target):
        self.target, self.sockets, self.is_cut = target, [], False
        self.listener = socket.create_server((ip, 0))
        self.address = "%s:%d" % self.listener.getsockname()  # noqa: UP031
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        host, port = self.target.split(":")
        while True:
            near = self.listener.accept()[0]
            try:
                if self.is_cut:
                    raise OSError
                far = socket.create_connection((host, int(port)))
            except OSError:
                near.close()
                continue
            for one, other in (near, far), (far, near):
                one.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy, args=(one, other), daemon=True).start()

    def copy(self, source, sink):
        try:
            while (data := source.recv(65536)) and not self.is_cut:
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass
        source.close()


def scenario():
    c = Cluster({"central-bank": 2, "bank-a": 1}, sequencers=4)
    sequencers = [f"sequencer-{n}" for n in range(4)]
    relays = {node: Relay(c.ip, c.setting(f"nodes/{node}/node.toml", "listen")) for node in sequencers}
    for node in set(c.nodes) - set(sequencers):
        with open(f"{c.dir}/nodes/{node}/node.toml", "r+") as file:
            text = re.sub(r"(?m)^sequencers = .*", "sequencers = " + json.dumps([it.address for it in relays.values()]), file.read())
            file.seek(0), file.write(text), file.truncate()
    c.up()

    def issue():
        link = c.connect("central-bank")
        legs = [leg("central-bank", "central-bank", 1, kind="KIND_ISSUE")]
        c.send(link, "central-bank", "submit", {"submitter": "central-bank", "trade_id": f"t-{random.getrandbits(64):x}", "legs": legs, "wait": True})
        return outcome(json.load(link.getresponse()))

    leaders = lambda: [node for node in sequencers if c.health(node).get("leader")]
    # On a busy machine the lead can move by chance, so the fault is tried a few times.
    for _ in range(3):
        assert until(lambda: issue() == "COMMITTED", 60) and until(leaders, 10)
        leader = (leaders() or sequencers)[0]
        cut = next(node for node in sequencers if (node != leader) == (os.environ.get("CONTROL") == "1"))
        relays[cut].is_cut = True
        time.sleep(3)
        if not until(lambda: issue() == "COMMITTED", 27):
            ready = sum(c.health(node)["ready"] for node in sequencers)
            raise Broken("nothing has settled for 30 s since members lost their way to {}: {} leads, {} sequencers are ready, and a trade gets {}".format(cut, "".join(leaders()) or "nobody", ready, issue()))
        relays[cut].is_cut = False
    return "trades went on without the sequencer that members cannot reach"


run(scenario)
