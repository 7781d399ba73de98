#!/usr/bin/env python3
"""docs/integrate/feed.md: the feed "stops with BAD_DATABASE if it is not let in", and "also works behind a pooler such as PgBouncer".

Behind PgBouncer, a feed with a wrong password does not stop. It warns once, and then fails to log in several times a second for ever, which can
lock the account where logins are counted.

Needs PostgreSQL and pgbouncer. CONTROL=1 gives the wrong password to PostgreSQL itself."""

from harness import Broken, Cluster, run, until
from services import CONTROL, Postgres, spawn, write

SETTINGS = "[databases]\npostgres = host={0} port=5501\n[pgbouncer]\nlisten_addr={0}\nlisten_port=6432\nunix_socket_dir=\nauth_type=scram-sha-256\nauth_file=users\npool_mode=transaction\n"


def scenario() -> str:
    c = Cluster({"central-bank": 1}, sequencers=4)
    c.up()
    pg = Postgres(c)
    pg.ask("CREATE ROLE feed SUPERUSER LOGIN PASSWORD 'right'")
    write(pg.home + "/data/pg_hba.conf", "host all feed all scram-sha-256\nhost all all all trust\n")
    pg.ask("SELECT pg_reload_conf()")
    write(pg.home + "/users", '"feed" "right"\n')
    pooler = spawn(c, "pooler", ["pgbouncer", write(pg.home + "/pooler.ini", SETTINGS.format(c.ip))], **pg.user)
    assert until(lambda: "listening" in pooler(), 10), pooler()
    log = pg.feed(pg.address("feed").replace("5501", "5501" if CONTROL else "6432") + " password=wrong")
    if not until(lambda: c.processes["feed"].poll() is not None, 20):
        assert "authentication failed" in log(), log()
        raise Broken(f"after 20 s the feed still runs, and has failed to log in {pooler().count('login attempt')} times")
    assert "BAD_DATABASE" in log() and "authentication failed" in log(), log()
    return "the feed stopped"


run(scenario)
