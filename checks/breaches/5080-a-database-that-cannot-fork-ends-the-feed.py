#!/usr/bin/env python3
"""docs/integrate/feed.md: "You can kill it, the node or the database at any moment", and "It waits out outages and quotas".

The feed's connection is lost while the database's machine is, for three seconds, at its limit of processes, as in a storm of connections.
PostgreSQL then answers the request for TLS with an error, "could not fork new process". The feed ends for good with BAD_DATABASE, says that
the server does not support TLS, and mentions `sslmode=disable`. This is so for any mode from `require` on, and so by default for another machine.

Needs PostgreSQL and openssl. CONTROL=1 loses the connection, and leaves the limit alone."""

import os
import signal
import time
from pathlib import Path

from harness import Broken, Cluster, run
from services import CONTROL, Postgres, issue, last_error


def scenario() -> str:
    c = Cluster({"central-bank": 1}, sequencers=4)
    c.up()
    pg = Postgres(c, tls=True)
    log = pg.feed(pg.address() + " sslmode=require")
    issue(c)
    assert pg.has_trades(1), log()
    backend = int(pg.ask("SELECT pid FROM pg_stat_activity WHERE application_name = 'harbourline feed'"))
    prlimit = f"prlimit -p {pg.server.pid} --nproc"
    usual = pg.run(prlimit + " --noheadings -o SOFT").strip()
    if not CONTROL:
        pg.run(prlimit + "=1:")
    os.kill(backend, signal.SIGTERM)
    time.sleep(3)
    pg.run(f"{prlimit}={usual}:")
    assert CONTROL or "could not fork" in Path(c.root, "pg.log").read_text()
    issue(c)
    if not pg.has_trades(2, 15):
        assert c.processes["feed"].poll() is not None
        raise Broken("the database is well again, and the feed has ended: " + last_error(log))
    return "the feed went on"


run(scenario)
