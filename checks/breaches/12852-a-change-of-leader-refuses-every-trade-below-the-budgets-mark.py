#!/usr/bin/env python3
"""O39; docs/operate/runbook.md: "From 90% the leader takes no new trades, until it is below 80% again". G2: restarting one sequencer costs a moment.

Trigger: a member is down, and its envelopes take up 82% to 88% of `retention.archive_bytes`. The archive has never reached 90%, and the others trade on.
The leader is restarted, or gives way for any other reason. Every trade of every member is then refused until the absent member is back.

Cause: `ArchiveBudget::measured` has every follower judge by the lower mark, and a new leader keeps that verdict although no leader was refusing.
What is kept for an absent member is never pruned, so the archive does not get below 80%.

CONTROL=1 restarts a follower."""
import os
import re
import signal
import time

import full_archive
from disaster import SEQUENCERS
from harness import FAR, Broken, leg, outcome, run, until


def scenario():
    c = full_archive.ledger("archive_bytes")
    c.fund("bank-a", 1000)
    time.sleep(2)
    c.kill("absent")

    def percent():
        said = re.findall(r"takes up (\d+)%", str([c.health(node) for node in SEQUENCERS]))
        return max(map(int, said), default=0)

    def pay():
        legs = [leg("central-bank", "bank-a", 1, kind="KIND_ISSUE")]
        return outcome(full_archive.once(c, "central-bank", "submit", submitter="central-bank", trade_id=os.urandom(8).hex(), legs=legs, wait=True))

    def send(count):
        for _ in range(count):
            legs = [leg("registrar", "absent", 1, memo=os.urandom(2000).hex()) for _ in range(8)]
            full_archive.once(c, "registrar", "instruct", party="registrar", coordinator="absent", trade_id=os.urandom(8).hex(), legs=legs, settle_by=FAR)
            time.sleep(0.15)

    end, peak = time.time() + 240, 0
    while (now := percent()) < 82:
        assert time.time() < end, now
        send(2 if now else 5)
        time.sleep(0.5)
        if percent() >= 82:
            peak = max(peak, percent())
            time.sleep(8)
    assert max(peak, percent()) < 90 and pay() == "COMMITTED", (peak, percent())
    node = next(it for it in SEQUENCERS if bool(c.health(it).get("leader")) != bool(os.environ.get("CONTROL")))
    c.kill(node, number=signal.SIGTERM)
    c.up(node)
    time.sleep(3)
    if not until(lambda: pay() == "COMMITTED", 40):
        raise Broken(f"the archive is at {percent()}% and was never above {peak}%. For 40 s since {node} restarted, every trade has got {pay()}")
    return f"trades go on at {percent()}%"


run(scenario)
