#!/usr/bin/env python3
"""Promises C30 (libraries move to the other endpoint when one is dead, frozen or much slower), O41 and X15.

Trigger: an ordinary fault. The site of bank-a's first replica, which had the leader, is cut off from the other two, and bank-a's ISO 20022 gateway, which runs beside that replica,
still reaches both. The log goes on, and the twin, 20 ms away, is well. The gateway moves to the twin, and is sent back again and again, so its stream brings
nothing. It answers no instruction, and reports no settlement, until the cut ends. With CONTROL=1 the site is lost outright, and every answer comes at once.

Cause: `probe` in crates/client/src/selection.rs adds `lag_ms` to the time of an answer. `Outbox::lag` in crates/stream/src/outbox.rs goes by the leader's last
status, so that of a cut-off replica stays small for ever, and it passes for the quicker one. `leave_slow_replica` then tears every stream off the twin, and opening
it at the cut-off replica takes 3 s to fail. `move_over` keeps the old samples, so the next probe sends the client back. Load at the twin does what distance does here.
"""
import itertools
import re
import time

from cuts_sites import CONTROL, Sites
from gateway import Gateway, sese023, undated
from harness import Broken, run


def scenario():
    c = Sites({"registrar": [3, 2], "bank-a": [1, 2], "bank-b": [2, 3]})
    c.up(), c.lead_from(1)
    c.net.between(0, [2, 3], delay_ms=10)
    gateway, sent, numbers = Gateway(c, "bank-a"), {}, itertools.count()

    def instruct(seconds):
        for n in itertools.islice(numbers, 2 * seconds):
            sent[f"G{n}"] = time.time()
            gateway.put(undated(sese023(f"G{n}", "bank-a", "bank-b", "DELI", 1, "2027-01-01")))
            time.sleep(0.5)

    def waits():
        answered = {}
        for file in (gateway.folder / "outbox").glob("*sese.024.xml"):
            reference = re.search(r">(G\d+)<", file.read_text()).group(1)
            answered[reference] = min(answered.get(reference, time.time()), file.stat().st_mtime)
        return [answered.get(reference, time.time()) - at for reference, at in sent.items()]

    instruct(5)
    assert max(waits()) < 2, "the gateway was slow before the fault"
    (c.net.lose if CONTROL else c.net.cut)(1)
    instruct(8), sent.clear()  # Any client has had time to move by then.
    instruct(22), time.sleep(3)
    assert c.health("bank-a-1")["ready"], "the twin is not well"
    late = [it for it in waits() if it > 2]
    if len(late) > 2:
        moves = gateway.log().count("leaving a replica that is slow replica=1")
        raise Broken(f"of {len(sent)} instructions sent from 8 s into the cut, {len(late)} waited over 2 s for a status, and one {max(late):.0f} s. The gateway left the healthy twin {moves} times")
    return f"the slowest of {len(sent)} instructions had its status after {max(waits()):.1f} s"


run(scenario)
