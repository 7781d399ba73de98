#!/usr/bin/env python3
"""U1, U3, and docs/operate/recovery.md, The way on: a twin that is "restoring or catching up is waited for".

Trigger: after `resume-log`, one replica waits for its twin, which restores slowly. Meanwhile the waiting replica is paused for 22 s.
The member then revokes every mandate, and cancels every open instruction for good.
Cause: `gives_up` in participant/src/core/recovery/lost_history.rs goes by the log's time. On waking, the replica reads 20 s of log
before `watch_twins` in participant-node/src/mirror.rs has looked, although the twin has renewed its hold all along.
CONTROL=1 leaves out the pause.
"""
import os
import pathlib
import re
import signal
import socket
import threading
import time

from harness import FAR, Broken, Cluster, leg, run, until

SEQUENCERS = [f"sequencer-{n}" for n in range(4)]
IS_SLOW = threading.Event()


def pump(source, target, is_request):
    try:
        while data := source.recv(1 << 16):
            if is_request and IS_SLOW.is_set() and re.match(rb"[A-Z]+ /", data):
                time.sleep(1)
            target.sendall(data)
        target.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


def relay(listener, address):
    while True:
        near, far = listener.accept()[0], socket.socket()
        if far.connect_ex(address) != 0:
            near.close()
            continue
        for ends in (near, far, True), (far, near, False):
            threading.Thread(target=pump, args=ends, daemon=True).start()


def scenario():
    c = Cluster({"central-bank": 1, "a": 2, "b": 1}, "backup_interval_ms = 2000", object_server=True, sequencers=4)
    host, port = c.setting("nodes/a/node.toml", "endpoint").removeprefix("http://").split(":")
    listener = socket.create_server((c.ip, 0))
    threading.Thread(target=relay, args=(listener, (host, int(port))), daemon=True).start()
    file = pathlib.Path(c.dir, "nodes", "a-1", "node.toml")
    file.write_text(file.read_text().replace(f"//{host}:{port}", f"//{c.ip}:{listener.getsockname()[1]}"))
    c.up()
    c.fund("a", 1000)
    key = {"party": "a", "coordinator": "b", "trade_id": "t"}
    assert "error" not in c.call("a", "instruct", legs=[leg("a", "b", 700)], settle_by=FAR, **key)
    time.sleep(6)
    c.kill("a")
    c.cli("govern", "set-timeout", "3s")  # This brings the archive up to date.
    time.sleep(2)
    c.kill(*SEQUENCERS)
    c.wipe(*SEQUENCERS)
    c.start("a", *SEQUENCERS)
    assert until(lambda: all("LOG_LOST" in c.health(node).get("alarms", ()) for node in SEQUENCERS), 60)
    after = re.search(r"after offset (\d+)", c.cli("govern", "resume-log", check=False)).group(1)

    def are_ready():
        c.start(*[it for it in c.nodes if c.processes[it].poll() is not None])  # As `harbourline run` does.
        return "LOG_ABANDONED" in c.log("a-1") and c.health("a")["ready"] and c.health("a-1")["ready"]

    are_ready()
    IS_SLOW.set()
    c.cli("govern", "resume-log", "--lost-after", after)
    assert until(lambda: "from each replica" in (c.health("a")["waiting_for"] or ""), 20)
    assert not until(are_ready, 5)
    if not os.environ.get("CONTROL"):
        c.send_signal(signal.SIGSTOP, "a")
        time.sleep(22)
        c.send_signal(signal.SIGCONT, "a")
    assert until(are_ready, 120)
    state = c.call("a", "instruction", **key)["state"]
    if state == "STATE_CANCELLED":
        left = len(c.call("a", "mandates", grantor="a")["mandates"])
        raise Broken(f"both twins ran throughout, but a's instruction is cancelled, and it has {left} mandates left")
    return "the instruction is " + state


run(scenario)
