#!/usr/bin/env python3
"""docs/integrate/feed.md: "You can ... restore it from a backup", and "A running feed whose tables are gone waits until they have been
restored". The page expects a feed under a role that does not own the tables ("run it first as the role that owns them").

Such a feed runs while the operator restores the schema from pg_dump's file. A restore makes the schema first and grants rights last, after all
rows and keys. Here the rows take 3 s. The feed ends with BAD_DATABASE, "permission denied for schema harbourline".

Needs PostgreSQL. With CONTROL=1 default privileges give the role its rights from the start."""

from harness import Broken, Cluster, run, until
from services import CONTROL, Postgres, issue, last_error


def scenario() -> str:
    c = Cluster({"central-bank": 1}, sequencers=4)
    c.up()
    pg = Postgres(c)
    pg.feed(pg.address())
    issue(c)
    assert pg.has_trades(1)
    c.kill("feed")
    pg.ask("CREATE ROLE feed LOGIN; GRANT USAGE ON SCHEMA harbourline TO feed; GRANT ALL ON ALL TABLES IN SCHEMA harbourline TO feed")
    if CONTROL:
        pg.ask("ALTER DEFAULT PRIVILEGES GRANT USAGE ON SCHEMAS TO feed; ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO feed")
    log = pg.feed(pg.address("feed"))
    issue(c)
    assert pg.has_trades(2), log()
    dump = pg.dump()
    pg.ask("DROP SCHEMA harbourline CASCADE")
    assert until(lambda: "waits for a restore" in log(), 15), log()
    slow = dump.replace("\nCOPY ", "\nSELECT pg_sleep(3);\nCOPY ", 1)
    pg.restore(slow, "-v", "ON_ERROR_STOP=1").check_returncode()
    issue(c)
    if not pg.has_trades(3, 15):
        assert c.processes["feed"].poll() is not None and "permission denied" in log(), log()
        raise Broken("the restore is whole, and the feed has ended: " + last_error(log))
    return "the feed waited for the restore"


run(scenario)
