"""Governance suspends bank-a while the object store is away. Then the sequencers' disks are lost, and the governor's copy too."""

import re
import shutil
import time

from disaster import SEQUENCERS, all_ready
from harness import Cluster, leg, outcome, until

MEMBERS = ("bank-a", "central-bank")


def resumed_after_a_lost_suspension(are_readers_away: bool, wiped: tuple[str, ...] = ()) -> tuple[Cluster, str]:
    """Returns what `resume-log` has said. By then every node has been started again."""
    c = Cluster({"central-bank": 1, "bank-a": 1}, "[retention]\nsegment_ms = 1000", object_server=True, sequencers=len(SEQUENCERS))
    c.up()
    c.fund("bank-a", 1000)
    c.grant("central-bank", "bank-a", "EUR")
    time.sleep(3)
    c.kill("objects-0")
    c.cli("govern", "suspend", "--party", "bank-a")
    assert "SUSPENDED" in outcome(c.submit("bank-a", "before", leg("bank-a", "central-bank", 1000)))
    readers = [it for it in c.nodes if it not in SEQUENCERS and it != "objects-0"]
    c.kill(*SEQUENCERS, *readers)
    c.wipe(*SEQUENCERS, *wiped)
    shutil.rmtree(c.dir + "/governance/changes")
    c.up("objects-0")
    c.start(*SEQUENCERS, *([] if are_readers_away else readers))
    time.sleep(0 if are_readers_away else 32)
    assert until(lambda: all("LOG_LOST" in c.health(node).get("alarms", {}) for node in SEQUENCERS), 30)
    named = re.search(r"after offset (\d+)", c.cli("govern", "resume-log", check=False))
    assert named
    said = c.cli("govern", "resume-log", "--lost-after", named.group(1))
    c.start(*(readers if are_readers_away else []))
    return c, said


def payment_before_it_is_repeated(c: Cluster) -> str:
    assert until(lambda: (all_ready(c) or True) and all("LOG_ABANDONED" in c.log(it) and c.health(it)["ready"] for it in MEMBERS), 60)
    c.grant_again("central-bank")
    return outcome(c.submit("bank-a", "meanwhile", leg("bank-a", "central-bank", 1)))
