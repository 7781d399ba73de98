#!/usr/bin/env python3
"""docs/instructions.md: an overload counts "for up to 16 s after a long one", and "an outage alone is no overload".
The sequencer has no room for 25 s. Right after that, leaders die one after another for 10 s. Trades that are sent too late
must be told EXPIRED from 18 s after the last refusal. With CONTROL=1 no leader dies."""
from harness import *

SETTINGS = "[retention]\nsegment_bytes = 65536\nlocal_bytes = 131072\nbacklog_bytes = 1048576\n"
SEQUENCERS = ["sequencer-%d" % n for n in range(3)]


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, SETTINGS)
    c.up()

    def submit(seconds, legs=1):
        link, one = c.connect("central-bank"), leg("central-bank", "central-bank", 1, kind="KIND_ISSUE", memo="x" * 4000)
        body = dict(submitter="central-bank", trade_id=os.urandom(8).hex(), legs=[one] * legs, wait=True, expires_at=int((time.time() + seconds) * 1e6))
        c.send(link, "central-bank", "submit", body)
        return outcome(json.load(link.getresponse()))

    os.rename(c.dir + "/objects", c.root + "/real"), os.mkdir(c.dir + "/objects")
    assert until(lambda: "OVERLOADED" in submit(3, 16), 100), "the backlog never filled"
    until(lambda: not submit(3, 16), 25)
    shutil.rmtree(c.dir + "/objects"), os.rename(c.root + "/real", c.dir + "/objects")
    assert until(lambda: all(c.health(node)["ready"] for node in SEQUENCERS) and submit(3) == "COMMITTED", 20)
    ended = time.time()
    while time.time() < ended + 10 and os.environ.get("CONTROL") != "1":
        for node in SEQUENCERS:
            if c.health(node).get("leader"):
                c.kill(node), c.start(node)
        time.sleep(0.2)
    told = []
    while (after := time.time() - ended) < 30:
        after > 18 and submit(-0.1) == "REFUSED OVERLOADED_UNTIL_DEADLINE" and told.append(after)
        time.sleep(0.25)
    assert (last := submit(-0.1)) == "REFUSED EXPIRED" or told, last
    if told:
        raise Broken("%d late trades were told OVERLOADED_UNTIL_DEADLINE, until %.0f s after the overload had ended" % (len(told), told[-1]))
    return "late trades were told EXPIRED from 18 s after the overload"


run(scenario)
