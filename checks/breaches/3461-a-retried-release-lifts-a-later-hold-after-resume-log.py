#!/usr/bin/env python3
"""docs/integrate/dates.md: "A change takes effect at most once, and never over one that its caller had not seen", and "Once a hold has succeeded, nothing
settles until it is lifted." recovery.md, The way on: holds survive `resume-log`. (N48, N49, N184)

A payment is instructed on hold. A Python program releases it, and its link breaks before the answer. The bank sees the release, puts the hold on again, and
that is confirmed. The sequencers then go on from older disks, which have neither change. The link comes back, the library's own retry lifts the hold, and the
payment settles.

The cause: the resumed log has the instruction on hold already, so nothing is made again (`restriction` in core/recovery/retractions/repetition.rs). The revision
is back at the one that the release names, and the record of its id is lost. With CONTROL=1 the log is not lost. Run it from the project's root."""
import contextlib
import socket

from harness import *

CONTROL = bool(os.environ.get("CONTROL"))
SEQUENCERS = [f"sequencer-{n}" for n in range(4)]


class Path:
    """It passes TCP on. Answers take 0.4 s, and those under way are lost when it breaks."""

    def __init__(self, ip, target):
        self.listener, self.target, self.sockets, self.is_open = socket.create_server((ip, 0)), target, [], threading.Event()
        self.address = "%s:%d" % self.listener.getsockname()  # noqa: UP031
        self.is_open.set()
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near, _ = self.listener.accept()
            self.is_open.wait()
            host, port = self.target.split(":")
            far = socket.create_connection((host, int(port)))
            self.sockets += near, far
            for way in (near, far, 0), (far, near, 0.4):
                threading.Thread(target=self.carry, args=way, daemon=True).start()

    def carry(self, source, sink, delay):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                time.sleep(delay)
                sink.sendall(data)

    def cut(self):
        self.is_open.clear()
        while self.sockets:
            with contextlib.suppress(OSError):
                self.sockets.pop().shutdown(socket.SHUT_RDWR)


def copy_disks(c):
    c.send_signal(signal.SIGSTOP, *SEQUENCERS)
    time.sleep(0.2)
    for node in SEQUENCERS:
        shutil.copytree(f"{c.dir}/nodes/{node}/data", f"{c.root}/{node}-old")
    c.send_signal(signal.SIGCONT, *SEQUENCERS)
    time.sleep(3)


def go_on_from_the_copies(c):
    def all_ready():
        c.start(*[node for node in c.nodes if c.processes[node].poll() is not None])  # As `harbourline run` does.
        return all(c.health(node)["ready"] for node in c.nodes)

    c.kill(*SEQUENCERS)
    c.wipe(*SEQUENCERS)
    for node in SEQUENCERS:
        os.rename(f"{c.root}/{node}-old", f"{c.dir}/nodes/{node}/data")
    c.start(*SEQUENCERS)
    assert until(lambda: all("LOG_LOST" in c.health(node).get("alarms", ()) for node in SEQUENCERS), 30), "the old disks were not noticed"
    after = re.search(r"after offset (\d+)", c.cli("govern", "resume-log", check=False)).group(1)
    c.cli("govern", "resume-log", "--lost-after", after)
    assert until(all_ready, 60), "the ledger did not go on"


def scenario():
    sys.path.insert(0, "clients/python")
    from harbourline import Client, Problem

    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 100)
    terms = {"coordinator": "bank-a", "trade_id": "t1"}
    for party in "bank-a", "bank-b":
        assert "error" not in c.call(party, "instruct", party=party, legs=[leg("bank-a", "bank-b", 100)], settle_by=FAR, hold=True, **terms)
    assert "error" not in c.call("bank-a", "coordinate", sides=["bank-a", "bank-b"], settle_by=FAR, **terms)
    time.sleep(1)
    copy_disks(c)
    path, profile = Path(c.ip, c.api_at["bank-a"][0]), c.dir + "/clients/job.toml"
    with open(c.dir + "/clients/bank-a.toml") as usual, open(profile, "w") as file:
        file.write(usual.read().replace(c.api_at["bank-a"][0], path.address))

    def release():
        with contextlib.suppress(Problem):
            Client.from_profile(profile).amend_instruction("bank-a", "t1", hold=False)

    job = threading.Thread(target=release, daemon=True)
    job.start()
    while c.call("bank-a", "instruction", party="bank-a", **terms)["hold"]:
        assert job.is_alive()
    path.cut()
    assert c.call("bank-a", "amend-instruction", party="bank-a", hold="HOLD_ON", **terms)["hold"]
    time.sleep(1)
    if not CONTROL:
        go_on_from_the_copies(c)
    assert c.call("bank-a", "instruction", party="bank-a", **terms)["hold"] and job.is_alive()
    path.is_open.set()
    job.join(60)
    assert "error" not in c.call("bank-b", "amend-instruction", party="bank-b", hold="HOLD_OFF", **terms)
    if until(lambda: c.shows("bank-b", "bank-a", "t1") == "COMMITTED", 8):
        raise Broken("one release took effect twice, the second time over a confirmed hold, and the payment settled")
    return "the later hold stands"


run(scenario)
