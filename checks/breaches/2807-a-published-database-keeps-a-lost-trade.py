#!/usr/bin/env python3
"""docs/integrate/feed.md: "If the ledger gives up its last commits, the feed takes them out of every table in one transaction."

Here the database has a publication FOR ALL TABLES, as is usual for change data capture. The feed works for as long as all is well.
After `resume-log` it can never undo the lost trade: the tables go on showing it as committed, and get no later trade. The feed stays up and tries for ever.

The cause: the table `gaps` (crates/feed/src/schema.sql) has no primary key or replica identity, so PostgreSQL refuses any DELETE on it, even of no
row. Database::undo_after (crates/feed/src/database.rs) makes one, and errors of class 55 count as passing. Needs PostgreSQL. CONTROL=1 leaves out the publication."""
import glob

from harness import *

SEQUENCERS = [f"sequencer-{n}" for n in range(4)]


class Postgres:
    """A server on the cluster's loopback address. Root runs it as nobody."""

    def __init__(self, c):
        self.c, self.bin, self.home = c, max(glob.glob("/usr/lib/postgresql/*/bin")), c.root + "/pg"
        self.user = dict(cwd=self.home, **({"user": 65534} if os.getuid() == 0 else {}))
        os.chmod(c.root, 0o755), os.mkdir(self.home), os.chown(self.home, self.user.get("user", -1), -1)
        self.run(self.bin + "/initdb -D data -U feed -E UTF8 --locale C --no-sync")
        open(self.home + "/data/pg_hba.conf", "w").write("host all all all trust\nhost replication all all trust\n")  # noqa: SIM115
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
        return subprocess.run([self.bin + "/psql", "-Atc", sql, address], capture_output=True, text=True).stdout.strip()

    def feed(self, party, address, *more, **env):
        """Returns a function that gives its last complaint."""
        path, words = f"{self.c.root}/feed-{party}.log", [BINARY, "feed", "--dir", self.c.dir, "--as", party, "--database", address, *more]
        self.c.processes["feed-" + party] = subprocess.Popen(words, stderr=open(path, "w"), env=dict(os.environ, **env))  # noqa: SIM115
        return lambda: ([""] + re.findall(r"(?:error\[|why=).*", open(path).read()))[-1]

    def close(self):
        for server in self.servers:
            server.send_signal(signal.SIGQUIT), server.wait()


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, "backup_interval_ms = 500", sequencers=4)
    c.up()
    pg = Postgres(c)
    database = pg.start("data", 5501, "-c", "wal_level=logical")
    if not os.environ.get("CONTROL"):
        assert pg.ask(database, "CREATE PUBLICATION warehouse FOR ALL TABLES") == "CREATE PUBLICATION"
    complaint = pg.feed("bank-b", database)
    trades = lambda: pg.ask(database, "SELECT trade_id FROM harbourline.trades WHERE status = 'committed'").split()
    c.fund("bank-a", 1000)
    c.grant("bank-b", "bank-a", "EUR")
    time.sleep(2)
    behind = next(node for node in SEQUENCERS if not c.health(node)["leader"])
    c.kill(behind)
    c.settle("bank-a", "lost", leg("bank-a", "bank-b", 1000))
    assert until(lambda: trades() == ["lost"], 20), complaint()
    c.kill(*[node for node in c.nodes if node != behind])
    c.wipe(*[node for node in SEQUENCERS if node != behind])
    c.start(*SEQUENCERS)
    asked = lambda: re.search(r"after offset (\d+)", c.cli("govern", "resume-log", check=False))
    assert until(asked, 40), "the sequencers offer no way on"
    c.cli("govern", "resume-log", "--lost-after", asked().group(1))
    c.up(*[node for node in c.nodes if node not in SEQUENCERS])
    assert c.balance("bank-b") == 0, "the commit was not given up"
    c.settle("bank-a", "later", leg("bank-a", "bank-b", 1))
    if not until(lambda: trades() == ["later"], 25):
        raise Broken(f"the tables still have the commits {trades()}, in place of ['later']: {complaint()}")
    return "the lost trade was taken out"


run(scenario)
