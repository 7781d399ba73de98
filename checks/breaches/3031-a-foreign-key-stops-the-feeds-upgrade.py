#!/usr/bin/env python3
"""docs/operate/upgrade.md: "a feed's database" carries over from format 4 (N8), and SQL that follows format 4's manual keeps working (N9).

A bank has a table of its own bookings, with a foreign key to the primary key of `trades`. It replaces its feed with the new release, as
the owner of the tables. The feed ends with BAD_DATABASE at every start, although nobody nets. No page gives a step for this.

Cause: `prepare_for_batches` in crates/feed/src/database.rs runs batches.sql as soon as it connects, which drops `trades_pkey`.
CONTROL=1 makes the same table without the foreign key. Needs PostgreSQL and $OLD_HARBOURLINE."""
import glob
import os
import re
import signal
import subprocess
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
    database = pg.start("data", 5501)
    words = [os.environ["OLD_HARBOURLINE"], "feed", "--profile", c.dir + "/clients/bank-a.toml", "--database", database]
    c.processes["old"] = subprocess.Popen(words, stderr=subprocess.DEVNULL)
    c.fund("bank-a", 1000)

    def trades():
        return pg.ask(database, "SELECT count(*) FROM harbourline.trades")

    assert until(lambda: trades() == "1", 20)
    key = "" if CONTROL else ", FOREIGN KEY (party, ledger_offset, requested_at) REFERENCES harbourline.trades ON DELETE CASCADE"
    assert pg.ask(database, f"CREATE TABLE bookings (party text, ledger_offset bigint, requested_at bigint{key})") == "CREATE TABLE"
    c.kill("old")
    complaint = pg.feed("bank-a", database)
    c.settle("central-bank", "later", leg("central-bank", "bank-a", 1, kind="KIND_ISSUE"))
    if not until(lambda: trades() == "2", 10):
        raise Broken("the new feed does not go on: " + complaint())
    return "the new feed goes on"


run(scenario)
