#!/usr/bin/env python3
"""N9: a program that follows format 4's manual keeps working. docs/integrate/feed.md: the feed stops with BAD_DATABASE only "if it is not
let in, does not trust the server, or finds another ledger's history there". CHANGELOG.md replaces feeds only after `govern upgrade`.

An issuer still runs the feed of format 4, and uses nothing new. Two other banks settle a ring in its instrument by netting. The issuer's
feed ends with BAD_DATABASE, and blames a database that is in order. It does so again at every start.

Cause: the node streams a batch's trades to any client with one `offset` and one `requested_at`, which format 4's table `trades` has as
its key (crates/feed/src/schema.sql). CONTROL=1 funds the two trades, which then settle one by one. Needs PostgreSQL and $OLD_HARBOURLINE."""
import glob
import os
import re
import signal
import subprocess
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
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.cli("govern", "set-netting-agent", "central-bank")
    pg = Postgres(c)
    database = pg.start("data", 5501)
    words = [os.environ["OLD_HARBOURLINE"], "feed", "--profile", c.dir + "/clients/registrar.toml", "--database", database]
    feed = c.processes["feed"] = subprocess.Popen(words, stderr=subprocess.PIPE, text=True)
    c.fund("bank-a", 10 if CONTROL else 1, "XS1", "registrar")

    def trades():
        return pg.ask(database, "SELECT count(*) FROM harbourline.trades")

    assert until(lambda: trades() == "1", 20)
    for party, other in ("bank-a", "bank-b"), ("bank-b", "bank-a"):
        for side in "deliver 10 XS1 --reference S --to", "receive 10 XS1 --reference P --from":
            c.cli("offer", *side.split(), other, "--settle-within", "1h", "--as", party, *["--netting"] * (not CONTROL))
    assert until(lambda: trades() == "3" or feed.poll() is not None, 30)
    if feed.poll() is not None:
        raise Broken("the issuer's feed ended: " + re.search(r"error\[.*", feed.stderr.read()).group())
    return "the feed has all three trades"


run(scenario)
