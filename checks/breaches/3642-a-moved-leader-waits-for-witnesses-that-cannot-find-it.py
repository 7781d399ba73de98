#!/usr/bin/env python3
"""governance.md: "If the log is halted, the command first changes only the replica's files. Start the replica with those, and give the command
again once the sequencers are ready" (G13). recovery.md: without the object store, "the participants vouch" for the log, and trades go on (N173).

The object store is away, all sequencers lose power, and one has to be moved, with its disk. It wins the election, and waits for the participants
to vouch. Those do not know its address, which cannot be announced until they have vouched. So the ledger stays halted with every member up.

Cause: members learn a replica's new address only from the registry (`learn_addresses` in crates/participant-node/src/reader.rs), and a leader
that waits for a witness does not give way. The fix of 2105 lets only governance find it.
CONTROL=1 starts the replica at its old address."""
from harness import *

CONTROL = os.environ.get("CONTROL")


class Estate:
    """Machines m0, m1 and so on, each a loopback address and a folder with its bundle and its data."""

    def __init__(self, sequencers):
        """Sequencer N is on mN. The mediators and central-bank are on m7, and an object server is on m8."""
        self.root, self.runs = tempfile.mkdtemp(prefix="repro-"), {}
        self.net = f"127.{random.randrange(20, 250)}.{random.randrange(250)}."
        self.host = {n: f"{self.net}{n + 1}" for n in [*range(sequencers), 7, 8]}
        CLUSTERS.append(self)
        text = "".join(f'[[machine]]\nname = "m{n}"\naddress = "{host}"\nsite = "site-{n // 2}"\n' for n, host in self.host.items())
        text += "".join(f'[[sequencer]]\nmachine = "m{n}"\naddress = 17000\nhealth = 17001\n' for n in range(sequencers))
        text += '[[mediator]]\nmachine = "m7"\nhealth = 17002\n[[mediator]]\nmachine = "m7"\nhealth = 17003\n'
        text += '[[participant]]\nname = "central-bank"\nparties = ["central-bank"]\nreplicas = [{ machine = "m7", api = 17000, health = 17001 }]\n'
        text += '[[object_server]]\nmachine = "m8"\naddress = 17000\nhealth = 17001\n[[instrument]]\nname = "EUR"\nkind = "cash"\nissuer = "central-bank"\n'
        with open(self.root + "/consortium.toml", "w") as file:
            file.write("[retention]\nsegment_ms = 2000\n" + text)
        self.cli("init", "consortium.toml")
        for n in self.host:
            self.copy(f"estate/machines/m{n}", n)
            self.cli("found", f"m{n}/bundle", "--data", f"m{n}/data", "--from", "estate/founding")
        self.start(*self.host)
        assert until(lambda: not self.waiting(), 60), self.waiting()
        self.cli("govern", "set-timeout", "3s")
        time.sleep(5)

    def cli(self, *words, check=True):
        done = subprocess.run([BINARY, *words], cwd=self.root, env=dict(os.environ, HARBOURLINE_DIR="estate"), capture_output=True, text=True, timeout=120)
        assert done.returncode == 0 or not check, (words, done.stdout, done.stderr)
        return done.stdout or done.stderr

    def govern(self, *words):
        return json.loads(self.cli("govern", *words, "--json", check=False))

    def copy(self, folder, n):
        shutil.copytree(os.path.join(self.root, folder), f"{self.root}/m{n}/bundle", dirs_exist_ok=True)

    def health(self, n):
        try:
            link = http.client.HTTPConnection(self.host[n], 17001, timeout=2)
            link.request("GET", "/healthz")
            return json.load(link.getresponse())
        except (OSError, ValueError, http.client.HTTPException):
            return {"ready": False, "waiting_for": "(no answer)"}

    def waiting(self):
        return {f"m{n}": health["waiting_for"] for n in self.runs if not (health := self.health(n))["ready"]}

    def start(self, *machines):
        for n in machines:
            self.runs[n] = subprocess.Popen([BINARY, "run", f"m{n}/bundle", "--data", f"m{n}/data"], cwd=self.root, stderr=subprocess.DEVNULL)

    def kill(self, *machines):
        for n in machines:
            self.runs[n].kill()
        for n in machines:
            self.runs.pop(n).wait()
        time.sleep(0.5)

    def lose(self, *machines):
        self.kill(*machines)
        for n in machines:
            shutil.rmtree(f"{self.root}/m{n}/data")

    def move(self, n):
        self.host[n] = f"{self.net}{100 + n}"
        return self.govern("move-sequencer", f"sequencer-{n}", self.host[n] + ":17000")

    def close(self):
        self.kill(*list(self.runs))
        shutil.rmtree(self.root, ignore_errors=True)


def scenario():
    e = Estate(4)
    e.kill(8)
    time.sleep(6)
    e.kill(0, 1, 2, 3)
    e.start(1, 2, 3)
    time.sleep(4)
    if not CONTROL:
        e.copy(e.move(0)["bundle"], 0)
    for attempt in range(12):  # Any of the four may win.
        if attempt:
            e.kill(0, 1, 2, 3)
            e.start(1, 2, 3)
            time.sleep(1)
        e.start(0)
        if not until(lambda: all(e.health(n)["ready"] for n in range(4)), 45):
            raise Broken(f"every sequencer and member runs, but these wait: {e.waiting()}. The command, given again, says {e.move(0)}")
        if e.health(0)["leader"]:
            break
    assert CONTROL or "error" not in e.move(0)
    assert until(lambda: e.health(7)["ready"], 45), e.waiting()
    return f"the log goes on, and {[n for n in range(4) if e.health(n)['leader']]} leads"


run(scenario)
