#!/usr/bin/env python3
"""docs/integrate/feed.md: `balances` has each holding, and the movements add up to it (K2, N115, N8).

Two feeds of format 5 have doubled a balance (2407). They later pass over a gap, which sets `balances` right again. The new feed's repair
then makes that right balance wrong: 0 for a holding of 1,000, for good. Needs a build of format 5 in $FORMAT_5_HARBOURLINE.

Cause: the later gap's movement was worked out from the doubled balance, and so is 1,000 too low. `mend_gaps` in
crates/feed/src/database.rs adds the balances up again from `movements`, and checks nothing with the node. CONTROL=1 has no later gap."""
import glob
import json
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


def write_profile(c, path, node, *words):
    """The node's profile, with a new token for these parties."""
    token = json.loads(c.cli("token", f"{c.dir}/nodes/{node}/node.toml", *words, "--json"))["token"]
    text = Path(f"{c.dir}/clients/participants/{node}.toml").read_text()
    with open(path + ".new", "w") as file:
        file.write(re.sub('(?m)^token = ".*"', f'token = "{token}"', text))
    os.rename(path + ".new", path)
    return token


def command(c, *words):
    return subprocess.run([BINARY, *words], env=dict(os.environ, HARBOURLINE_DIR=c.dir), capture_output=True, text=True, timeout=120, check=False)


def scenario():
    old = os.environ["FORMAT_5_HARBOURLINE"]
    c = Cluster({"central-bank": 1, "bank-a": 1}, "history_seconds = 4", sequencers=4)
    c.up()
    funds = [f"fund-{n}" for n in range(8)]
    for fund in funds:
        c.cli("govern", "add-party", fund, "--host", "bank-a")
        c.cli("mandate", "grant", "central-bank", "EUR", "--limit", "1000", "--as", fund)
        c.cli("issue", "1000", "EUR", "--as", "central-bank", "--to", fund)
    pg = Postgres(c)
    database, profile, words = pg.start("data", 5501), c.dir + "/clients/participants/feed.toml", ["--read", "bank-a"]
    token = write_profile(c, profile, "bank-a", *words)

    def feed(name, binary):
        c.processes[name] = subprocess.Popen([binary, "feed", "--all", "--accept-gaps", "--profile", profile, "--database", database], stderr=subprocess.DEVNULL)

    def balance():
        return pg.ask(database, f"SELECT amount FROM harbourline.balances WHERE party = '{fund}'")

    feed("one", old), feed("other", old)
    assert until(lambda: pg.ask(database, "SELECT 1 FROM harbourline.shared_feeds"), 30)
    for fund in funds:
        time.sleep(1)
        words += ["--read", fund]
        last, token = token, write_profile(c, profile, "bank-a", *words)
        c.cli("token", c.dir + "/nodes/bank-a/node.toml", "--revoke", last)
        assert until(balance, 30)
        if until(lambda: balance() == "2000", 1):
            break
    assert balance() == "2000", "the old feeds did not race"
    c.kill("one", "other")
    if not CONTROL:
        c.fund("bank-a", 1)
        assert until(lambda: c.call("bank-a", "updates", party="bank-a")["updates"], 10)
        assert until(lambda: c.call("bank-a", "updates", party="bank-a")["updates"] == [], 60)
        feed("one", old)
        assert until(lambda: balance() == "1000", 20)
        c.kill("one")
    before = balance()
    feed("one", BINARY)
    time.sleep(8)
    if balance() != "1000":
        raise Broken(f"{fund} holds 1000. `balances` said {before} before the upgrade, and now says {balance()}")
    return "the balance is right"


run(scenario)
