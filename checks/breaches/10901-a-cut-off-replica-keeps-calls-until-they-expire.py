#!/usr/bin/env python3
"""Promises O41 (three sites keep settling when any is lost), C30 and G14.

Trigger: an ordinary fault. Trades go through a counterparty at 250 a second, each with 3 s to settle, and every member has twins in two sites. The site of the
counterparty's first replica is cut off from the other two, and clients still reach it. The log has no gap. All funded trades of the next 2 s expire.
With CONTROL=1 that site is lost outright, and none does.

Cause: the replica reports within 0.6 s that it has no sequencer (`Applier::report`), but its calls are not told. It takes new ones for 2 s (`LEADERLESS_LIMIT` in
crates/stream/src/outbox.rs), and keeps each for 3 s from its own start (`MAX_STANDSTILL` in `PendingCommand::poll`, crates/participant/src/commands.rs), even after it
has begun to turn others away. The library does not help: `try_each_replica` in crates/client/src/client.rs waits at a replica that the client has left.
"""
import re

from cuts_replay import Replay
from cuts_sites import CONTROL, Sites
from harness import Broken, run


def scenario():
    trace = "--participants 6 --twins 6 --replicas 2 --contracts 5000 --instruments 20 --rate 250 --seconds 14 --seed 1"
    c = Sites({"ccp": [3, 2]}, trace=trace + " --counterparty --counterparty-cash --settle-within-ms 3000")
    c.up(), c.lead_from(1, 2)
    c.net.between(0, [1, 2], delay_ms=10)
    replay = Replay(c)
    replay.at(6), (c.net.lose if CONTROL else c.net.cut)(3)
    replay.at(15), c.net.heal()
    replay.funded_trades()
    said = " ".join(replay.said)
    assert "committed" in said, said
    if (expired := int((re.findall(r"of those that expired, (\d+) were fundable", said) or [0])[0])) > 10:
        raise Broken(f"{expired} funded trades expired, although the log went on and every member had a healthy replica")
    return f"{expired} funded trades expired"


run(scenario)
