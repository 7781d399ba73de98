#!/usr/bin/env python3
"""docs/operate/upgrade.md, "Going back": "Until `govern upgrade`, the new build stores everything in the old format, so you can put the
old binaries back in the same way." CHANGELOG.md: "Until the next step, the old binary can be put back."
A bank's machine gets the new binary, so its node and its feed start on it. `govern upgrade` is never run, and the old binary is put back.
The nodes go on. The feed ends with BAD_DATABASE at the first trade, and at every start after that. No page says how to mend the tables.
Cause: `prepare_for_batches` in crates/feed/src/database.rs adds `trade_number NOT NULL` (batches.sql) as soon as it connects, whatever
format is in force. Format 4's `INSERT ... SELECT * FROM json_populate_recordset` gives that column an explicit NULL.
CONTROL=1 never runs the new feed. Needs PostgreSQL and $OLD_HARBOURLINE."""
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
    c = Cluster({"central-bank": 1, "bank-a": 1})
    db = Postgres(c.ip)
    for step, binary in [(1, OLD), (1, BINARY), (2, OLD)]:
        c.kill(*list(c.processes), number=signal.SIGTERM)
        harness.BINARY = binary
        c.up()
        with open(c.root + "/feed.log", "w") as log:
            words = ["feed", "--dir", c.dir, "--as", "bank-a", "--database", db.address]
            c.processes["feed"] = subprocess.Popen([OLD if os.environ.get("CONTROL") else binary, *words], stderr=log)
        if binary == OLD:
            c.grant("bank-a", "central-bank", "EUR")
            c.settle("central-bank", f"t{step}", leg("central-bank", "bank-a", 1, kind="KIND_ISSUE"))
        has_all = f"SELECT amount = {step} AND ledger_offset >= {c.now('bank-a')} FROM balances, progress"
        if not until(lambda: db.ask(has_all) == "t", 20):  # noqa: B023
            said = " ".join(open(c.root + "/feed.log").read().splitlines()[-2:])  # noqa: SIM115
            assert step == 2, said
            raise Broken("the old binary is back, and its feed has ended with {}: {}".format(c.processes["feed"].poll(), said))
    return "the old feed goes on"


run(scenario)
