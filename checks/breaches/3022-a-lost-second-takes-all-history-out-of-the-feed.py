#!/usr/bin/env python3
"""docs/integrate/feed.md: "The tables hold everything up to the offset in `progress`, exactly once", and "If the ledger gives up its last
commits, the feed takes them out of every table" (K2, K6, N118, U3).

A feed with --all has kept bank-a's trades for longer than the node does (here 4 s), which is what it is for. Its token gains a party with
earlier history, as the manual allows with --accept-gaps. The ledger then gives up its last seconds, in which bank-a did nothing. The feed
takes every row that bank-a has ever had out of `trades`, `legs`, `receipts` and `movements`, and files those commits in `abandoned`,
although they stand. The node has pruned them, so they never come back.

Cause: `take_on_parties` in crates/feed/src/lib.rs records the new party's gap as beginning at offset zero. `undo_after` in database.rs
goes back to the beginning of any gap that ends after the loss, and does so for all of the feed's parties.
CONTROL=1 leaves the token as it is. Needs PostgreSQL."""
import glob
import json
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

from harness import BINARY, CLUSTERS, Broken, Cluster, leg, run, until

SEQUENCERS = [f"sequencer-{n}" for n in range(4)]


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


def copy_disks(c):
    c.send_signal(signal.SIGSTOP, *SEQUENCERS)
    time.sleep(0.2)
    for node in SEQUENCERS:
        shutil.copytree(f"{c.dir}/nodes/{node}/data", f"{c.root}/{node}-old")
    c.send_signal(signal.SIGCONT, *SEQUENCERS)
    time.sleep(3)


def go_on_from_the_copies(c):
    def all_ready():
        c.start(*[node for node in c.nodes if c.processes[node].poll() is not None])  # As `harbourline run` does.
        return all(c.health(node)["ready"] for node in c.nodes)

    c.kill(*SEQUENCERS)
    c.wipe(*SEQUENCERS)
    for node in SEQUENCERS:
        os.rename(f"{c.root}/{node}-old", f"{c.dir}/nodes/{node}/data")
    c.start(*SEQUENCERS)
    assert until(lambda: all("LOG_LOST" in c.health(node).get("alarms", ()) for node in SEQUENCERS), 30), "the old disks were not noticed"
    after = re.search(r"after offset (\d+)", c.cli("govern", "resume-log", check=False)).group(1)
    c.cli("govern", "resume-log", "--lost-after", after)
    assert until(all_ready, 60), "the ledger did not go on"


def command(c, *words):
    return subprocess.run([BINARY, *words], env=dict(os.environ, HARBOURLINE_DIR=c.dir), capture_output=True, text=True, timeout=120, check=False)


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1}, "history_seconds = 4", sequencers=4)
    c.up()
    c.cli("govern", "add-party", "fund-a", "--host", "bank-a")
    c.cli(*["mandate", "grant", "central-bank", "EUR", "--limit", "1000", "--as", "fund-a"])
    c.cli(*["issue", "7", "EUR", "--as", "central-bank", "--to", "fund-a"])
    pg = Postgres(c)
    database, profile = pg.start("data", 5501), c.dir + "/clients/participants/feed.toml"

    def feed(*parties):
        write_profile(c, profile, "bank-a", *[word for party in parties for word in ("--read", party)])
        with open(c.root + "/feed.log", "a") as log:
            c.processes["feed"] = subprocess.Popen([BINARY, "feed", "--all", "--accept-gaps", "--profile", profile, "--database", database], stderr=log)

    def trades():
        return pg.ask(database, "SELECT trade_id FROM harbourline.trades WHERE party = 'bank-a' ORDER BY ledger_offset").split()

    def is_pruned():
        return c.call("bank-a", "updates", party="bank-a").get("updates") == []

    parties = ["bank-a"]
    feed(*parties)
    c.fund("bank-a", 1000)
    c.settle("central-bank", "old", leg("central-bank", "bank-a", 500, kind="KIND_ISSUE"))
    assert until(lambda: len(trades()) == 2, 20)
    assert until(is_pruned, 60)

    copy_disks(c)
    c.settle("central-bank", "lost", leg("central-bank", "central-bank", 1, kind="KIND_ISSUE"))
    time.sleep(1.5)
    c.kill("feed")
    parties += [] if CONTROL else ["fund-a"]
    feed(*parties)
    assert until(lambda: pg.ask(database, "SELECT count(*) FROM harbourline.shared_feeds") == str(len(parties)), 20)
    time.sleep(1)
    # The feed waits until the node has restored and pruned again, as it long has when its history is a week.
    c.kill("feed")
    go_on_from_the_copies(c)
    assert until(is_pruned, 60)
    feed(*parties)
    time.sleep(3)
    c.settle("central-bank", "later", leg("central-bank", "bank-a", 1, kind="KIND_ISSUE"))
    assert until(lambda: "later" in trades(), 40), Path(c.root + "/feed.log").read_text()[-600:]
    if trades() != ["fund-bank-a", "old", "later"]:
        void = pg.ask(database, "SELECT content->>'trade_id' FROM harbourline.abandoned WHERE from_table = 'trades'").split()
        raise Broken("bank-a holds {}, from three commits that stand. `trades` has {}, and `abandoned` has {}".format(c.balance("bank-a"), trades(), void))
    return "the tables kept the commits that stand"


run(scenario)
