#!/usr/bin/env python3
"""docs/integrate/feed.md: "The tables hold everything up to the offset in `progress`, exactly once", "A second feed of the same party does
no harm", and with --accept-gaps "The gap counts as one movement of each balance".
Two feeds with --all and --accept-gaps share a profile and a database. Their token is replaced by one that adds a party which holds 1,000,
and the old one is revoked, so both take the new one. `balances` then says 2,000 for good, while `movements` add up to 1,000.
Cause: `take_on_parties` in crates/feed/src/lib.rs writes the gap without moving the offset, so the compare-and-set in `move_to`
(database.rs) lets both feeds through, and its INSERT into `shared_feeds` passes over the conflict. The second `skip` finds no difference,
but its `add_to_balances` adds all movements after offset zero once more. It is a race, so this adds up to eight parties in turn.
CONTROL=1 runs one feed. Needs PostgreSQL."""
import glob

from harness import *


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


def write_profile(c, path, node, *words):
    """The node's profile, with a new token for these parties."""
    token = json.loads(c.cli("token", f"{c.dir}/nodes/{node}/node.toml", *words, "--json"))["token"]
    text = open(f"{c.dir}/clients/participants/{node}.toml").read()  # noqa: SIM115
    with open(path + ".new", "w") as file:
        file.write(re.sub('(?m)^token = ".*"', f'token = "{token}"', text))
    os.rename(path + ".new", path)
    return token


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1}, sequencers=4)
    c.up()
    funds = [f"fund-{n}" for n in range(8)]
    for fund in funds:
        c.cli("govern", "add-party", fund, "--host", "bank-a")
        c.cli(*["mandate", "grant", "central-bank", "EUR", "--limit", "1000", "--as"], fund)
        c.cli(*["issue", "1000", "EUR", "--as", "central-bank", "--to"], fund)
    db, profile, words = Postgres(c.ip), c.dir + "/clients/participants/feed.toml", ["--read", "bank-a"]
    token = write_profile(c, profile, "bank-a", *words)
    for n in range(1 if os.environ.get("CONTROL") else 2):
        with open(c.root + "/feed.log", "a") as log:
            feed = [BINARY, "feed", "--all", "--accept-gaps", "--profile", profile, "--database", db.address]
            c.processes[f"feed-{n}"] = subprocess.Popen(feed, stderr=log)
    assert until(lambda: int(db.ask("SELECT ledger_offset FROM progress") or 0), 30)
    for fund in funds:
        time.sleep(1)
        words += ["--read", fund]
        old, token = token, write_profile(c, profile, "bank-a", *words)
        c.cli("token", c.dir + "/nodes/bank-a/node.toml", "--revoke", old)
        assert until(lambda: db.ask(f"SELECT 1 FROM shared_feeds WHERE party = '{fund}'"), 30), open(c.root + "/feed.log").read()[-500:]  # noqa: B023, SIM115
        time.sleep(1)
        balance, moved, gaps = [db.ask(f"SELECT {it} WHERE party = '{fund}'")
                                for it in ("sum(amount) FROM balances", "sum(amount) FROM movements", "count(*) FROM gaps")]
        if (balance, moved) != ("1000", "1000"):
            raise Broken(f"{fund} holds 1000. `balances` says {balance}, `movements` add up to {moved}, and `gaps` has {gaps} rows")
    return "every balance is right"


run(scenario)
