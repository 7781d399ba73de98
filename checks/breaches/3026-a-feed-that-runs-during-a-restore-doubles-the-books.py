#!/usr/bin/env python3
"""docs/integrate/feed.md: "The tables hold everything up to the offset in `progress`, exactly once", and "You can kill it, the node or the
database at any moment, fail the database over, or restore it from a backup" (K2, N113, N115).

A feed with --accept-gaps has kept a payment of 1,000 for longer than the node does (here 4 s). Its database server is lost. A new one is
started at the same address, and some seconds later the last pg_dump is restored into it. The feed has waited out the outage, has made
its tables in the empty database, and has booked the 1,000 as a gap. The restore complains that the tables exist, and adds its rows. The
manual's query for holdings then says 2,000 for good.

Cause: `Database::open` in crates/feed/src/database.rs makes the tables and a row of `progress` at zero whenever it finds none, also in a
process that has been writing there. It could know that the database is not yet the one that it left.
Waiting for the tables, or stopping, would both be right. CONTROL=1 pauses the feed until the restore is over. Needs PostgreSQL."""
import glob
import os
import re
import signal
import subprocess
import time
from pathlib import Path

from harness import BINARY, CLUSTERS, Broken, Cluster, run, until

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
    c = Cluster({"central-bank": 1, "bank-a": 1}, "history_seconds = 4", sequencers=4)
    c.up()
    pg = Postgres(c)
    pg.run("cp -a data new")
    database = pg.start("data", 5501)
    complaint = pg.feed("bank-a", database, "--accept-gaps")

    def holdings():
        return pg.ask(database, "SELECT sum(amount + amount_in_lots) FROM harbourline.movements WHERE party = 'bank-a' AND owner = party")

    c.fund("bank-a", 1000)
    assert until(lambda: holdings() == "1000", 20)
    assert until(lambda: c.call("bank-a", "updates", party="bank-a")["updates"] == [], 60)
    dump = subprocess.run([pg.bin + "/pg_dump", database], capture_output=True, check=True).stdout
    pg.close()
    if CONTROL:
        c.send_signal(signal.SIGSTOP, "feed-bank-a")
    pg.start("new", 5501)
    time.sleep(3)
    subprocess.run([pg.bin + "/psql", database], input=dump, capture_output=True, check=True)
    c.kill("feed-bank-a")
    complaint = pg.feed("bank-a", database, "--accept-gaps")
    time.sleep(4)
    if holdings() != "1000":
        raise Broken(f"bank-a holds 1000, and its movements add up to {holdings()}. At its next start the feed says: {complaint()}")
    return "the restored tables are right"


run(scenario)
