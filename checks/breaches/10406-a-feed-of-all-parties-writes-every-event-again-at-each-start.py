"""X22, X25: a feed can be killed at any moment and goes on, and `--all` writes every readable party.

Trigger: plain use at scale, and a restart. A node hosts 2,000 parties, and issuers have announced 500 events over time, which the
tables have. After a restart the feed writes nothing for some 25 s and takes 3 GB. That grows with parties times events, and a node
keeps events for ever. From about 3.5 million the one statement exceeds PostgreSQL's 1 GB, and the feed never writes again:
PARTIES=10000 EVENTS=420 shows that, with 12 GB of memory and "invalid message length". With CONTROL=1 there is one event.

Cause: `add_events` in crates/feed/src/events.rs copies all events ever to each party in the first write of every connection, and in
any write with a new party. `append` in database.rs sends them as one JSON value, for `ON CONFLICT DO NOTHING` to drop.
"""

import os
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from connectors import CONTROL
from harness import BINARY, Broken, Cluster, run, until
from services import Postgres, spawn, write

PARTIES, EVENTS = int(os.environ.get("PARTIES", "2000")), 1 if CONTROL else int(os.environ.get("EVENTS", "500"))


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1}, sequencers=4)
    c.up()
    database = Postgres(c)
    c.cli("govern", "add-parties", write(c.root + "/parties.csv", "name,host\n" + "".join(f"pension-fund-{n:06},bank-a\n" for n in range(PARTIES))))
    words = [BINARY, "feed", "--all", "--profile", c.dir + "/clients/participants/bank-a.toml", "--database", database.address() + " sslmode=disable"]
    spawn(c, "feed", words)
    reaches = lambda offset, seconds: until(lambda: int(database.ask("SELECT ledger_offset FROM harbourline.progress") or 0) >= offset, seconds)
    at = c.now("registrar") + 3600 * 10**6
    terms = {"party": "registrar", "kind": "KIND_COUPON", "instrument": "XS1", "currency": "EUR", "rate": {"numerator": 25, "denominator": 1000}, "record_at": at, "pay_from": at}
    for first in range(0, EVENTS, 50):
        with ThreadPoolExecutor(10) as pool:
            announced = pool.map(lambda n: c.call("registrar", "announce-event", event_id=f"XS1-COUPON-{n:05}", **terms), range(first, min(EVENTS, first + 50)))
            assert not any("error" in it for it in announced)
        assert reaches(c.now("bank-a"), 60)

    c.kill("feed")
    began, log = time.time(), spawn(c, "feed", words)
    is_there = reaches(c.now("bank-a"), 60)
    took, memory = time.time() - began, int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{c.processes['feed'].pid}/status").read_text()).group(1)) >> 10
    what = f"with nothing new to write, a restarted feed {'caught up after' if is_there else 'has not caught up in'} {took:.0f} s, and has taken {memory} MiB"
    if took > 10 or memory > 1000:
        raise Broken(f"{what}: {re.findall('why=(.*)', log())}")
    return what


run(scenario)
