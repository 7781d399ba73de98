#!/usr/bin/env python3
"""recovery.md, The way on: "Start every sequencer that is not retired, on an empty disk if need be", and `resume-log` goes on from the archive
(L10, N182). governance.md: "If the log is halted, the command first changes only the replica's files" (G13). runbook.md: if one is gone, move it.

All four sequencers lose their disks. Three machines come back at their addresses, and sequencer-0 is moved to a new one. `resume-log` then says
that sequencer-0 does not answer, although it runs, and the move cannot be announced until the log is resumed. So each waits for the other.

Cause: `relocate_missing_sequencer` in crates/cluster/src/governance/moving.rs leaves `cluster.toml` alone, and `Replicas::of` in orders.rs dials
only the addresses in that file. The others redirect the order to sequencer-0. CONTROL=1 replaces that one at its old address too."""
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
    e.lose(0, 1, 2, 3)
    e.start(1, 2, 3)
    time.sleep(4)
    if not CONTROL:
        e.copy(e.move(0)["bundle"], 0)
    e.start(0)
    assert until(lambda: "LOG_LOST" in json.dumps(e.health(0)), 30), e.health(0)
    preview = e.govern("resume-log")
    if "lost_after" not in preview:
        raise Broken(f"all four run, but `resume-log` says {preview}, and the move, given again, says {e.move(0)}")
    assert e.govern("resume-log", "--lost-after", str(preview["lost_after"]))["resumed"]
    assert CONTROL or "error" not in e.move(0)
    assert until(lambda: not e.waiting(), 60), e.waiting()
    return "the log has been resumed, and every node is ready"


run(scenario)
