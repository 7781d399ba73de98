#!/usr/bin/env python3
"""governance.md, Moving a sequencer: during a halt the command changes only files. "Give each command again once the sequencers are ready" (G13).
recovery.md: with half of four away, the halt lasts until another is "back, replaced or retired".

Two of four sequencers are lost. One is moved during the halt, and the other is retired. All that count are then ready, but the move is refused
with NOT_READY for as long as the retired one stays away. So no member learns the address of a replica that every commit now needs.

Cause: the fix of 3640. `note_place` in crates/cluster/src/governance/moving.rs puts the new health port into `cluster.toml` at once. So
`check_can_be_spared` takes the announcement for the move of a running replica, and asks for all the others, a retired one too.

CONTROL=1 replaces the other at its old address. EARLIER=1 has it lost and retired before the halt."""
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
    e, earlier = Estate(4), os.environ.get("EARLIER") and not CONTROL
    if earlier:
        e.lose(3)
        time.sleep(3)
        e.cli("govern", "retire-sequencer", "sequencer-3")
        time.sleep(2)
    e.lose(*([2] if earlier else [2, 3]))
    time.sleep(8)
    e.copy(e.move(2)["bundle"], 2)
    e.start(2)
    time.sleep(5)
    if CONTROL:
        e.start(3)
    elif not earlier:
        e.cli("govern", "retire-sequencer", "sequencer-3")
    assert until(lambda: all(e.health(n)["ready"] for n in e.runs if n < 4), 45), e.waiting()
    if not until(lambda: "error" not in e.move(2), 15):
        raise Broken(f"the move cannot be announced: {e.move(2)}. Nodes that wait: {e.waiting()}")
    return "the move was announced"


run(scenario)
