#!/usr/bin/env python3
"""docs/integrate/feed.md: "A running feed whose tables are gone waits until they have been restored" (N113).

An operator drops the schema, to restore it from a dump on the same server. The running feed ends at once with BAD_DATABASE. With
DATABASE=1 the operator drops the whole database instead, with the same result.

Cause: `From<tokio_postgres::Error>` in crates/feed/src/database.rs takes a missing table (42P01) or database (3D000) for a refusal, so
`check_restored` is never reached. CONTROL=1 pauses the feed and ends its connection first, as a change of server does."""
import glob
import os
import re
import signal
import subprocess
import time
from pathlib import Path

from harness import BINARY, CLUSTERS, Broken, Cluster, leg, run, until

CONTROL = bool(os.environ.get("CONTROL"))


class Postgres:
    """A server on the cluster's loopback address. Root runs it as nobody."""

    def __init__(self, c):
        self.c, self.bin, self.home = c, max(glob.glob("/usr/lib/postgresql/*/bin")), c.root + "/pg"
        self.user = dict(cwd=self.home, **({"user": 65534} if os.getuid() == 0 else {}))
        os.chmod(c.root, 0o755), os.mkdir(self.home), os.chown(self.home, self.user.get("user", -1), -1)
        self.run(self.bin + "/initdb -D data -U feed -E UTF8 --locale C --no-sync")
        Path(self.home + "/data/pg_hba.conf").write_text("host all all all trust\nhost replication all all trust\n")
        self.servers = []
        CLUSTERS.insert(0, self)

    def run(self, command):
        subprocess.run(command.split(), check=True, capture_output=True, **self.user)

    def start(self, data, port, *more):
        words = [self.bin + "/postgres", "-D", data, "-h", self.c.ip, "-p", str(port), "-k", "", *more]
        self.servers.append(subprocess.Popen(words, stderr=subprocess.DEVNULL, **self.user))
        address = f"host={self.c.ip} port={port} user=feed dbname=postgres"
        assert until(lambda: self.ask(address, "SELECT 1") == "1", 30)
        return address

    def ask(self, address, sql):
        return subprocess.run([self.bin + "/psql", "-Atc", sql, address], capture_output=True, text=True, check=False).stdout.strip()

    def feed(self, party, address, *more, **env):
        """Returns a function that gives its last complaint."""
        path, words = f"{self.c.root}/feed-{party}.log", [BINARY, "feed", "--dir", self.c.dir, "--as", party, "--database", address, *more]
        with open(path, "w") as log:
            self.c.processes["feed-" + party] = subprocess.Popen(words, stderr=log, env=dict(os.environ, **env))
        return lambda: ([""] + re.findall(r"(?:error\[|why=).*", Path(path).read_text()))[-1]

    def close(self):
        for server in self.servers:
            server.send_signal(signal.SIGQUIT), server.wait()


def command(c, *words):
    return subprocess.run([BINARY, *words], env=dict(os.environ, HARBOURLINE_DIR=c.dir), capture_output=True, text=True, timeout=120, check=False)


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1}, sequencers=4)
    c.up()
    pg = Postgres(c)
    server = pg.start("data", 5501)
    pg.ask(server, "CREATE DATABASE books")
    database = server.replace("dbname=postgres", "dbname=books")
    complaint = pg.feed("bank-a", database)
    c.fund("bank-a", 1000)

    def balance():
        return pg.ask(database, "SELECT amount FROM harbourline.balances")

    assert until(lambda: balance() == "1000", 20)
    dump = subprocess.run([pg.bin + "/pg_dump", database], capture_output=True, check=True).stdout
    if CONTROL:
        c.send_signal(signal.SIGSTOP, "feed-bank-a")
        pg.ask(server, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'books'")
    if os.environ.get("DATABASE"):
        pg.ask(server, "DROP DATABASE books WITH (FORCE)")
        time.sleep(2)
        pg.ask(server, "CREATE DATABASE books")
    else:
        pg.ask(database, "DROP SCHEMA harbourline CASCADE")
    c.send_signal(signal.SIGCONT, "feed-bank-a")
    time.sleep(3)
    subprocess.run([pg.bin + "/psql", database], input=dump, capture_output=True, check=True)
    c.settle("central-bank", "later", leg("central-bank", "bank-a", 1, kind="KIND_ISSUE"))
    if not until(lambda: balance() == "1001", 10):
        raise Broken(f"the feed has ended with {c.processes['feed-bank-a'].poll()}: {complaint()}")
    return "the feed waited for the restore"


run(scenario)
