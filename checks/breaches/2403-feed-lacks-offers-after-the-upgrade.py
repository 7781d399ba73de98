#!/usr/bin/env python3
"""docs/integrate/feed.md: "The tables hold everything up to the offset in `progress`, exactly once", and `offer_changes` has a row for
each "change of an offer". docs/operate/upgrade.md: "a feed's database" carries over.
CHANGELOG.md has `govern upgrade` as step 3, and "replace the command lines, feeds and client libraries" as step 6. This follows that
order. Between the two, one offer of bank-a settles, one stays open, and one is alleged against it. The feed of format 4 moves `progress`
past them, and the new feed goes on from there. So `offers` lacks all three for good, although `trades` has the settlement and the node
still has their history. There is no row in `gaps`, and no warning.
Cause: `prepare_tables` in crates/feed/src/database.rs adds an empty `offer_changes` to a database whose `progress` is past the upgrade,
and nothing fills it. `version` stays 1, so nothing stops an old feed from moving `progress` on either.
CONTROL=1 replaces the feed before `govern upgrade`. Needs PostgreSQL and $OLD_HARBOURLINE."""
import glob

import harness
from harness import *

OLD = os.path.abspath(os.environ["OLD_HARBOURLINE"])


class Postgres:
    """A server of its own, which `run` closes with the clusters."""

    def __init__(self, ip):
        self.bin, self.home, self.ip = max(glob.glob("/usr/lib/postgresql/*/bin")), tempfile.mkdtemp(prefix="repro-pg-"), ip
        self.user = {"user": 65534, "cwd": self.home} if os.getuid() == 0 else {"cwd": self.home}
        os.chown(self.home, self.user.get("user", -1), -1)
        subprocess.run([self.bin + "/initdb", *["-D", "data", "-U", "feed", "-E", "UTF8", "--locale", "C", "--no-sync"]], check=True, capture_output=True, **self.user)
        open(self.home + "/data/pg_hba.conf", "w").write("host all all all trust\n")  # noqa: SIM115
        self.address = f"host={ip} port=5499 user=feed dbname=postgres sslmode=disable"
        self.start()
        CLUSTERS.append(self)

    def start(self):
        self.server = subprocess.Popen([self.bin + "/postgres", "-D", "data", "-h", self.ip, "-p", "5499", "-k", ""], stderr=subprocess.DEVNULL, **self.user)
        assert until(lambda: self.ask("SELECT 1") == "1", 30)

    def ask(self, sql):
        words = [self.bin + "/psql", "-qAtc", "SET search_path = harbourline; " + sql, self.address]
        return subprocess.run(words, capture_output=True, text=True).stdout.strip()

    def close(self):
        self.server.send_signal(signal.SIGQUIT), self.server.wait()
        shutil.rmtree(self.home, ignore_errors=True)


def scenario():
    harness.BINARY = OLD
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1})
    c.up()
    c.fund("bank-b", 1000, "XS1", "registrar")
    c.fund("bank-a", 5, "XS1", "registrar")
    db = Postgres(c.ip)

    def feed(binary):
        "feed" in c.processes and c.kill("feed")
        with open(c.root + "/feed.log", "w") as log:
            c.processes["feed"] = subprocess.Popen([binary, "feed", "--dir", c.dir, "--as", "bank-a", "--database", db.address], stderr=log)

    def catches_up(seconds):
        offset = int(c.call("bank-a", "balances", party="bank-a")["offset"])
        return until(lambda: int(db.ask("SELECT ledger_offset FROM progress") or 0) >= offset, seconds)

    feed(OLD)
    assert catches_up(30)
    c.kill(*c.nodes, number=signal.SIGTERM)
    harness.BINARY = BINARY
    c.up()
    if os.environ.get("CONTROL"):
        feed(BINARY)
    c.cli("govern", "upgrade")

    for party, words, reference in [("bank-b", "deliver 100 XS1 --to bank-a", "S-1"), ("bank-a", "receive 100 XS1 --from bank-b", "P-1"),
                                    ("bank-a", "receive 7 XS1 --from bank-b", "P-2"), ("bank-b", "deliver 300 XS1 --to bank-a", "S-2")]:
        c.cli("offer", *words.split(), "--reference", reference, "--settle-within", "1d", "--as", party)
    assert until(lambda: c.balance("bank-a", "XS1") == 105, 20)
    time.sleep(2)
    catches_up(10)  # An old feed may stop instead.
    feed(BINARY)
    time.sleep(2)
    if not catches_up(30):
        assert c.processes["feed"].poll() is not None
        return "the new feed stops, and says: " + open(c.root + "/feed.log").read()[-200:]
    at_node = sorted(it.get("reference") or "alleged" for it in c.call("bank-a", "offers", party="bank-a", include_finished=True)["offers"] if it.get("reference"))
    in_table = lambda: db.ask("SELECT reference FROM offers WHERE reference IS NOT NULL ORDER BY 1").split()
    if not until(lambda: in_table() == at_node, 10) and db.ask("SELECT count(*) FROM gaps") == "0":
        raise Broken("`progress` is up to date and `gaps` is empty. The node has the offers {}, and `offers` has {}, while `trades` has {} that settled one".format(at_node, in_table(), db.ask("SELECT count(*) FROM trades WHERE trade_id LIKE 'offer-%'")))
    return f"`offers` has {in_table()}"


run(scenario)
