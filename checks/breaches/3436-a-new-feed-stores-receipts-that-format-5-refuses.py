#!/usr/bin/env python3
"""The fix of 2500: "While format 5 is in force the version stays 4, since that format's own programs take no other" (N115, S23).

Format 5 is in force, and a bank has replaced only its feed. That stores a netted trade's receipt with version 5, although the node gave
version 4. The released `verify` refuses it. Needs a build of format 5 in $FORMAT_5_HARBOURLINE.

Cause: `receipt` in crates/feed/src/lib.rs encodes the receipt afresh with `v1::Receipt::from`, which does not keep the version that the
node gave. CONTROL=1 keeps the feed of format 5."""
import glob
import os
import re
import signal
import subprocess
from pathlib import Path

import harness
from harness import BINARY, CLUSTERS, FAR, Broken, Cluster, run, until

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


def offer(c, party, reference, direction, counterparty, quantity, **more):
    terms = {"party": party, "reference": reference, "direction": "DIRECTION_" + direction, "counterparty": counterparty}
    answer = c.call(party, "make-offer", **terms, instrument="XS1", quantity=quantity, **{"settle_by": FAR, **more})
    assert "error" not in answer, answer
    return answer


def scenario():
    old = harness.BINARY = os.environ["FORMAT_5_HARBOURLINE"]
    banks = ["bank-a", "bank-b", "bank-c"]
    c = Cluster(dict.fromkeys(["registrar", *banks], 1), 'netting_agent = "registrar"', sequencers=4)
    c.up()
    pg = Postgres(c)
    database = pg.start("data", 5501)
    c.processes["feed"] = subprocess.Popen([old if CONTROL else BINARY, "feed", "--dir", c.dir, "--as", "bank-a", "--database", database], stderr=subprocess.DEVNULL)
    for place, seller in enumerate(banks):
        offer(c, seller, "S", "DELIVER", banks[place - 1], 10, netting=True)
        offer(c, banks[place - 1], "P", "RECEIVE", seller, 10, netting=True)
    query, receipt, keys = "SELECT receipt FROM harbourline.receipts LIMIT 1", Path(c.root, "receipt.json"), Path(c.root, "keys.json")
    assert until(lambda: pg.ask(database, query), 30)
    receipt.write_text(pg.ask(database, query))
    keys.write_text(c.cli("public-keys", "--as", "bank-b"))
    if "Verified" not in (answer := c.cli("verify", receipt, "--keys", keys, check=False)):
        raise Broken(answer.strip())
    return "the receipt verifies"


run(scenario)
