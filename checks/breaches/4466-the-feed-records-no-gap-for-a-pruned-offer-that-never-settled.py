#!/usr/bin/env python3
"""docs/integrate/feed.md: "The tables hold everything up to the offset in `progress`", and what is missing is in `gaps`.

While a feed of format 4 runs, an offer is alleged against its party and cancelled. The node prunes it. The new feed has neither the offer nor a gap.
Cause: `fill_in_offers` in crates/feed/src/missed_offers.rs finds no trace of it. CONTROL=1 does not wait for the pruning.
Needs PostgreSQL and $OLD_HARBOURLINE."""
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


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1}, "history_seconds = 8\nbackup_interval_ms = 500", sequencers=4)
    pg = Postgres(c)
    database = pg.start("data", 5501)
    c.up()
    words = [os.environ["OLD_HARBOURLINE"], "feed", "--profile", c.dir + "/clients/bank-a.toml", "--database", database]
    c.processes["feed"] = subprocess.Popen(words)

    def catch_up():
        offset = int(c.call("bank-a", "offset")["offset"])
        assert until(lambda: int(pg.ask(database, "SELECT ledger_offset FROM harbourline.progress") or 0) >= offset, 60)

    catch_up()
    c.cli("offer", "deliver", "7", "XS1", "--to", "bank-a", "--reference", "S-1", "--settle-within", "5s", "--as", "registrar")
    c.cli("offers", "cancel", "S-1", "--as", "registrar")
    later = {"exactly": int(c.call("registrar", "offset")["offset"]) + 10**6}
    time.sleep(1)
    assert CONTROL or until(lambda: "HISTORY_PRUNED" in str(c.call("bank-a", "balances", party="bank-a", at=later)), 90), "it was not pruned"
    catch_up()
    c.kill("feed")
    pg.feed("bank-a", database + " sslmode=disable")
    time.sleep(2)
    catch_up()
    if [pg.ask(database, "SELECT count(*) FROM harbourline." + it) for it in ("offers", "gaps")] == ["0", "0"]:
        raise Broken("the tables are up to date, and have neither the offer nor a gap")
    return "the tables have the offer, or a gap"


run(scenario)
