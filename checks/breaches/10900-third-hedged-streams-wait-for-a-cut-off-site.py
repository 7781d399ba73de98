#!/usr/bin/env python3
"""Promises C24 (`follow_all_hedged` lets no stalled replica delay an update), C30 and O41.

Trigger: `harbourline replay` at 250 trades a second, with every member's twins in two of three sites. One site is cut off from the other two for 25 s. The driver
runs there, and still reaches all three. Trades are decided at once, and their parties hear of it seconds later, again and again. With CONTROL=1 the site is lost outright.

Cause: that of 10900, and one more. In crates/client/src/follow/hedged.rs both streams take their replica from the client's turn. When that changes, `Second::receive`
drops a stream that works and opens one at the other replica, while `First` has yet to move or is waiting there too. Both are then at the cut-off replica for 2.5 s.
Each of the two streams should keep to one replica.
"""
from cuts_replay import Replay
from cuts_sites import CONTROL, Sites
from harness import Broken, run


def scenario():
    c = Sites(trace="--participants 6 --twins 6 --replicas 2 --contracts 5000 --instruments 20 --rate 250 --seconds 30 --seed 1")
    c.up(), c.lead_from(3)
    c.net.between(0, [1, 2], delay_ms=10)
    replay = Replay(c)
    replay.at(5), (c.net.lose if CONTROL else c.net.cut)(3)
    replay.at(31), c.net.heal()
    delays = [it.seen - it.decided for it in replay.funded_trades() if it.status == "committed" and 11 <= it.due < 28]
    assert len(delays) > 1000, replay.said
    if (late := sum(it > 0.5 for it in delays)) > len(delays) / 50:
        raise Broken(f"from 6 s into the cut, {late} of {len(delays)} commits reached a party's hedged stream over 0.5 s late, and one {max(delays):.1f} s")
    return f"the latest of {len(delays)} commits reached its parties after {max(delays):.2f} s"


run(scenario)
