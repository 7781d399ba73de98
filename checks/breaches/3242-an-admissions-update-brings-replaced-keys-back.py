#!/usr/bin/env python3
"""governance.md, "A sequencer's key": once every node has been given the new `authority.pem`, the old key is refused. "On separate
machines": the newcomer copies its update over its bundle, and runs it.

A member is admitted, and the sequencers' keys are replaced before it goes live. Every bundle is given the new `authority.pem`, the newcomer's
too. The newcomer then copies its update from the records, as told. That puts the replaced pins back without a word, so its node trusts only
the old keys, and never reaches a sequencer.

Cause: the fix of 2506, in `rekey_sequencer` of crates/cluster/src/governance/rekeying.rs, rewrites updates/*/authority.pem, but not
updates/OFFSET/NODE/nodes/NODE/keys/authority.pem, which an admission leaves.

CONTROL=1 copies the update before the keys are replaced."""
import glob

from harness import *


class Estate:
    """Machines m1, m2 and so on, each a loopback address and a folder with its bundle and its data."""

    def __init__(self):
        self.root, self.runs = tempfile.mkdtemp(prefix="repro-"), {}
        self.net = f"127.{int(random.randrange(20, 250))}.{int(random.randrange(250))}."
        CLUSTERS.append(self)

    def cli(self, *words, check=True):
        done = subprocess.run([BINARY, *words], cwd=self.root, env=dict(os.environ, HARBOURLINE_DIR="estate"), capture_output=True, text=True, timeout=120)
        assert done.returncode == 0 or not check, (words, done.stdout, done.stderr)
        return done

    def write(self, file, text):
        with open(self.root + "/" + file, "w") as out:
            out.write(text)

    def copy(self, folder, over):
        shutil.copytree(os.path.join(self.root, folder), os.path.join(self.root, over), dirs_exist_ok=True)

    def machine(self, n):
        return f'[[machine]]\nname = "m{n}"\naddress = "{self.net}{n}"\nsite = "one"\n'

    def sequencer(self, n):
        return self.machine(n) + f'[[sequencer]]\nmachine = "m{n}"\naddress = 17000\nhealth = 17001\n'

    def participant(self, name, n):
        return self.machine(n) + f'[[participant]]\nname = "{name}"\nparties = ["{name}"]\nreplicas = [{{ machine = "m{n}", api = 17004, health = 17005 }}]\n'

    def found(self):
        """Sequencers on m1 to m3, central-bank on m4, and an object server on m5."""
        text = "for_tests = true\nbackup_interval_ms = 500\n" + "".join(map(self.sequencer, (1, 2, 3))) + self.participant("central-bank", 4) + self.machine(5)
        text += '[[object_server]]\nmachine = "m5"\naddress = 17010\nhealth = 17011\n[[instrument]]\nname = "EUR"\nkind = "cash"\nissuer = "central-bank"\n'
        self.write("consortium.toml", text + '[[mediator]]\nmachine = "m1"\nhealth = 17003\n[[mediator]]\nmachine = "m2"\nhealth = 17003\n')
        self.cli("init", "consortium.toml")
        machines = ["m1", "m2", "m3", "m4", "m5"]
        for machine in machines:
            self.copy("estate/machines/" + machine, machine + "/bundle")
            self.cli("found", machine + "/bundle", "--data", machine + "/data", "--from", "estate/founding")
        self.start(*machines)
        assert until(lambda: self.status()["verdict"] == "well", 60)

    def status(self):
        return json.loads(self.cli("status", "--json", check=False).stdout)

    def start(self, *machines):
        for machine in machines:
            self.runs[machine] = subprocess.Popen([BINARY, "run", machine + "/bundle", "--data", machine + "/data"], cwd=self.root, stderr=subprocess.DEVNULL)

    def stop(self, *machines):
        for machine in machines:
            self.runs[machine].terminate()
        for machine in machines:
            self.runs.pop(machine).wait()

    def restart(self, *machines):
        self.stop(*machines), self.start(*machines)

    def close(self):
        self.stop(*list(self.runs))
        shutil.rmtree(self.root, ignore_errors=True)


def replace_key(e, n):
    """The steps of "A sequencer's key"."""
    home = f"m{n + 1}/bundle/nodes/sequencer-{n}"
    e.write("new.key", e.cli("new-keys", home + "/node.toml").stdout)
    made = json.loads(e.cli("govern", "rekey-sequencer", f"sequencer-{n}", "--to", "new.key", "--json").stdout)
    for keys in glob.glob(e.root + "/m*/bundle/nodes/*/keys"):
        shutil.copy(e.root + "/estate/governance/authority.pem", keys)
    shutil.copy(os.path.join(e.root, made["certificate"]), f"{e.root}/{home}/keys/node.pem")
    e.restart(f"m{n + 1}")
    assert until(lambda: all(health(e, f"sequencer-{it}").get("ready") for it in range(3)), 60)


def health(e, name):
    return next(it["health"] for it in e.status()["nodes"] if it["name"] == name) or {}


def scenario():
    e = Estate()
    e.found()
    e.write("bank-d.toml", e.participant("bank-d", 7))
    e.write("bank-d.application", e.cli("apply", "bank-d.toml", "--dir", "bank-d").stdout)
    admitted = json.loads(e.cli("govern", "admit", "bank-d", "--application", "bank-d.application", "--json").stdout)
    updates = {it["machine"]: it["bundle"] for it in admitted["to_copy"]}
    e.copy(updates["m5"], "m5/bundle")
    e.restart("m5")
    e.copy("bank-d/machines/m7", "m7/bundle")
    if os.environ.get("CONTROL"):
        e.copy(updates["m7"], "m7/bundle")
    for n in range(3):
        replace_key(e, n)
    if not os.environ.get("CONTROL"):
        e.copy(updates["m7"], "m7/bundle")
    e.start("m7")
    if not until(lambda: health(e, "bank-d").get("ready"), 30):
        raise Broken("the newcomer pins the replaced keys, and after 30 s it still waits for " + health(e, "bank-d")["waiting_for"])
    return "the newcomer serves"


run(scenario)
