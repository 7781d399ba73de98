#!/usr/bin/env python3
"""governance.md: "If the log is halted, the command first changes only the replica's files. Start the replica with those, and give the command
again once the sequencers are ready" (G13). recovery.md: four may lose two disks at once, and a halt lasts until the absent ones are replaced.

Two of four sequencers are lost for good, and a third restarts, so that one replacement alone does not end the halt. Both are moved as the manual says. Each then waits for the other to answer,
so the sequencers are never ready, neither move can be announced, and the ledger stays halted with all four running.

Cause: `relocate_missing_sequencer` in crates/cluster/src/governance/moving.rs takes the peers' addresses from the records, and notes the new one
nowhere. So the second replica's `governed/place.toml` has the first one's lost address, although sequencer/src/node/peers.rs counts on "the one
that moved last knows where the other is". CONTROL=1 moves only the second, and replaces the first at its old address.
SEQUENCERS and RESTARTS give other numbers."""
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
    count, restarted = int(os.environ.get("SEQUENCERS", "4")), range(int(os.environ.get("RESTARTS", "1")))
    e, lost = Estate(count), [count - 2, count - 1]
    moved = lost[1:] if CONTROL else lost
    e.lose(*lost)
    time.sleep(3)
    e.kill(*restarted)
    e.start(*restarted)
    time.sleep(5)
    for n in lost:
        if n in moved:
            e.copy(e.move(n)["bundle"], n)
        e.start(n)
        time.sleep(5)
    if not until(lambda: all(e.health(n)["ready"] for n in range(count)), 45):
        again = [e.move(n) for n in moved]
        raise Broken(f"all sequencers run, but these wait: {e.waiting()}. The commands, given again, say {again}")
    for n in moved:
        if "error" in (answer := e.move(n)):
            raise Broken(f"the move of sequencer-{n} cannot be announced: {answer}")
    assert until(lambda: not e.waiting(), 45), e.waiting()
    return "every node is ready after the moves"


run(scenario)
