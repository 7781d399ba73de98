#!/usr/bin/env python3
"""docs/integrate/feed.md: the feed "waits out outages", and meets a gap only "if the node has pruned history that the database lacks"
(K2, N114, N117). docs/operate/recovery.md: "Twins may have different periods."

One twin keeps a short history (here 4 s), and the other the default week. Both are up, and in the feed's profile. The database is away
for longer than the short period, while the bank is paid. The running feed then records a gap, and the payment's trade, legs and receipt
never reach the tables, although the other twin still serves them.

Cause: `Follower::next` in crates/client/src/follow.rs asks the twin after HISTORY_PRUNED only once this very stream `has_moved`, and
`Feed::copy` in crates/feed/src/lib.rs begins a new stream after every interruption.
CONTROL=1 gives the short period to the profile's second twin, in place of its first. Needs PostgreSQL."""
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
    c = Cluster({"central-bank": 1, "bank-a": 2}, "history_seconds = 4", sequencers=4)
    short, long = (1, 0) if CONTROL else (0, 1)
    for path in glob.glob(c.dir + "/nodes/bank-a*/node.toml"):
        text = Path(path).read_text()
        if c.api_at["bank-a"][long] in text:
            with open(path, "w") as file:
                file.write(text.replace("history_seconds = 4", "history_seconds = 604800"))
    c.up()
    pg = Postgres(c)
    database = pg.start("data", 5501)
    pg.feed("bank-a", database, "--accept-gaps")

    def trades():
        return pg.ask(database, "SELECT trade_id FROM harbourline.trades ORDER BY ledger_offset").split()

    def listed(replica):
        return [it["trade_id"] for it in c.call("bank-a", "updates", replica, party="bank-a")["updates"]]

    c.fund("bank-a", 1000)
    assert until(trades, 20)
    pg.close()
    time.sleep(3)
    c.settle("central-bank", "paid", leg("central-bank", "bank-a", 500, kind="KIND_ISSUE"))
    time.sleep(2)
    assert until(lambda: not listed(short), 90)
    pg.start("data", 5501)
    time.sleep(2)
    c.settle("central-bank", "later", leg("central-bank", "bank-a", 1, kind="KIND_ISSUE"))
    assert until(lambda: "later" in trades(), 40) and "paid" in listed(long)
    if "paid" not in trades():
        raise Broken(f"the tables have {trades()}, although a twin that is up has {listed(long)}")
    return "the tables have every trade"


run(scenario)
