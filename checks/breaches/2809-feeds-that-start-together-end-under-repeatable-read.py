#!/usr/bin/env python3
"""docs/integrate/feed.md: the feed creates its tables in a database "which several feeds can share". It stops with BAD_DATABASE only
"if it is not let in, does not trust the server, or finds another ledger's history there".

Here the database's default isolation is REPEATABLE READ, which the same page recommends to readers. Four feeds start together, and all but one
end with BAD_DATABASE, since a table "already exists".

The cause: crates/feed/src/database.rs, begin, takes the default level. The statement that waits for the advisory lock has then already fixed
the snapshot, so prepare_tables does not see what the lock's last holder has committed. The same holds for check_none.
Needs PostgreSQL. CONTROL=1 leaves the default at READ COMMITTED."""
import glob

from harness import *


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
    parties = ["central-bank", "registrar", "bank-a", "bank-b"]
    c = Cluster(dict.fromkeys(parties, 1), sequencers=4)
    c.up()
    pg = Postgres(c)
    server = pg.start("data", 5501)
    for name in "first", "second", "third":
        pg.ask(server, "CREATE DATABASE " + name)
        if not os.environ.get("CONTROL"):
            pg.ask(server, f"ALTER DATABASE {name} SET default_transaction_isolation = 'repeatable read'")
        database = server.replace("dbname=postgres", "dbname=" + name)
        complaints = [pg.feed(party, database) for party in parties]
        errors = lambda: [it() for it in complaints if it().startswith("error")]  # noqa: B023
        assert until(lambda: errors() or pg.ask(database, "SELECT count(*) FROM harbourline.progress WHERE ledger_offset > 0") == "4", 30)  # noqa: B023
        if errors():
            raise Broken("a feed ended with " + errors()[0])
        c.kill(*["feed-" + party for party in parties])
    return "the feeds share the database"


run(scenario)
