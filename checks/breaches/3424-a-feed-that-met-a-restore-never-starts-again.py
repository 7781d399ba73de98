#!/usr/bin/env python3
"""docs/integrate/feed.md: "You can kill it, the node or the database at any moment ... or restore it from a backup", and "If a restore adds rows
within a gap, the feed shrinks the gap by those" (K2, N113).

A feed with --accept-gaps is started on the empty replacement of its server. The operator stops it, restores the dump, and starts it. It
ends with BAD_DATABASE at every start, and the movements stay at twice the holding. With RUNNING=1 it runs during the restore, and then
mends the books, but cannot start again either.

Cause: the table `version` has no key, so the restore adds a second row. `prepare_tables` in crates/feed/src/database.rs demands exactly
one, before `mend_gaps` can run. CONTROL=1 starts no feed before the restore."""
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
    c = Cluster({"central-bank": 1, "bank-a": 1}, "history_seconds = 4", sequencers=4)
    c.up()
    pg = Postgres(c)
    pg.run("cp -a data new")
    database = pg.start("data", 5501)
    pg.feed("bank-a", database, "--accept-gaps")

    def holdings():
        return pg.ask(database, "SELECT sum(amount) FROM harbourline.movements")

    c.fund("bank-a", 1000)
    assert until(lambda: holdings() == "1000", 20)
    assert until(lambda: c.call("bank-a", "updates", party="bank-a")["updates"] == [], 60)
    dump = subprocess.run([pg.bin + "/pg_dump", database], capture_output=True, check=True).stdout
    c.kill("feed-bank-a")
    pg.close()
    pg.start("new", 5501)
    if not CONTROL:
        pg.feed("bank-a", database, "--accept-gaps")
        assert until(lambda: holdings() == "1000", 20)
        os.environ.get("RUNNING") or c.kill("feed-bank-a")
    subprocess.run([pg.bin + "/psql", database], input=dump, capture_output=True, check=True)
    if "feed-bank-a" in c.processes:
        time.sleep(6)
        c.kill("feed-bank-a")
    complaint = pg.feed("bank-a", database, "--accept-gaps")
    c.settle("central-bank", "later", leg("central-bank", "bank-a", 1, kind="KIND_ISSUE"))
    if not until(lambda: holdings() == "1001", 10):
        raise Broken(f"bank-a holds 1001, and its movements add up to {holdings()}. The feed says: {complaint()}")
    return "the restored tables are right"


run(scenario)
