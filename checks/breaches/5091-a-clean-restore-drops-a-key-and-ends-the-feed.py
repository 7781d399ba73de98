#!/usr/bin/env python3
"""docs/integrate/feed.md: "You can ... restore it from a backup" at any moment, and a running feed "waits until they have been restored, with their
primary keys".

The feed owns its tables. The operator restores them from `pg_dump --clean`, which drops every primary key before it drops any table. If the feed
writes in between, it ends with BAD_DATABASE, "there is no unique or exclusion constraint matching the ON CONFLICT specification". Here that step takes
3 s, as it can while a report holds a table. It was first seen by chance, with no such pause.

Needs PostgreSQL. CONTROL=1 drops the whole schema at once, with the same pause."""

from harness import Broken, Cluster, run
from services import CONTROL, Postgres, issue, last_error


def scenario() -> str:
    c = Cluster({"central-bank": 1}, sequencers=4)
    c.up()
    pg = Postgres(c)
    log = pg.feed(pg.address())
    issue(c)
    assert pg.has_trades(1), log()
    dump = pg.dump("--clean")
    slow = dump.replace("\nDROP TABLE ", "\nSELECT pg_sleep(3);\nDROP TABLE ", 1)
    if CONTROL:
        slow = "DROP SCHEMA harbourline CASCADE; SELECT pg_sleep(3);\n" + dump[dump.index("\nCREATE SCHEMA"):]
    pg.restore(slow).check_returncode()
    issue(c)
    if not pg.has_trades(2, 15):
        assert c.processes["feed"].poll() is not None, log()
        raise Broken("the restore is whole, and the feed has ended: " + last_error(log))
    return "the feed waited for the restore"


run(scenario)
