#!/usr/bin/env python3
"""docs/integrate/feed.md: "You can ... restore it from a backup" at any moment, and a running feed "waits until they have been restored".

The feed owns its tables, and waits while the operator restores the schema with ON_ERROR_STOP, as PostgreSQL's manual shows. A restore makes the primary
keys, then the other indexes, which here take 3 s, and then triggers and grants. The feed goes on once the keys are there, and makes its triggers itself.
The restore then stops with 'trigger "first_trade" ... already exists', and the readers of the tables never get their rights back.

Needs PostgreSQL. CONTROL=1 pauses the feed during the restore."""

import signal

from harness import Broken, Cluster, run, until
from services import CONTROL, Postgres, issue


def scenario() -> str:
    c = Cluster({"central-bank": 1}, sequencers=4)
    c.up()
    pg = Postgres(c)
    log = pg.feed(pg.address())
    issue(c)
    assert pg.has_trades(1), log()
    pg.ask("CREATE ROLE reader; GRANT SELECT ON ALL TABLES IN SCHEMA harbourline TO reader")
    dump = pg.dump()
    pg.ask("DROP SCHEMA harbourline CASCADE")
    assert until(lambda: "waits for a restore" in log(), 15), log()
    if CONTROL:
        c.send_signal(signal.SIGSTOP, "feed")
    slow = dump.replace("\nCREATE INDEX ", "\nSELECT pg_sleep(3);\nCREATE INDEX ", 1)
    done = pg.restore(slow, "-v", "ON_ERROR_STOP=1")
    c.send_signal(signal.SIGCONT, "feed")
    if pg.ask("SELECT has_table_privilege('reader', 'harbourline.trades', 'SELECT')") != "t":
        raise Broken("the restore stopped before its grants: " + done.stderr.strip())
    issue(c)
    assert pg.has_trades(2), log()
    return "the restore ran to its end, and the feed went on"


run(scenario)
