#!/usr/bin/env python3
"""governance.md, "Adding sequencers", on separate machines. Step 1: "The command has seen the replica's key, which its operator can replace."
Steps 2 and 3 run `update-bundle`, and "Ordering stops until all of them are back."

The steps are taken in just that order: the new replica's operator replaces its key, and every node is given the new `authority.pem`. Then
`update-bundle` puts the earlier `authority.pem` back on every machine, without a word. So the old sequencers refuse the new one, wait for it
for ever, and the whole ledger stays halted although every node is up. No alarm names a key.

Cause: `Bundle::update` in crates/cluster/src/governance/growing.rs compares only the pins of the old replicas before it overwrites the whole
file, and `copies_of_the_pins` in rekeying.rs leaves out the one in updates/N-sequencers.

CONTROL=1 replaces the key after the last step."""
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


def hand_out_pins(e, *more):
    for file in glob.glob(e.root + "/m*/bundle/nodes/*/keys/authority.pem") + list(more):
        shutil.copy(e.root + "/estate/governance/authority.pem", file)


def replace_key(e):
    """The steps of "A sequencer's key"."""
    e.write("sequencer-3.key", e.cli("new-keys", "m6/bundle/nodes/sequencer-3/node.toml").stdout)
    made = json.loads(e.cli("govern", "rekey-sequencer", "sequencer-3", "--to", "sequencer-3.key", "--json").stdout)
    hand_out_pins(e)
    shutil.copy(os.path.join(e.root, made["certificate"]), e.root + "/m6/bundle/nodes/sequencer-3/keys/node.pem")
    e.restart("m6")


def update(e, *machines):
    for machine in machines:
        words = ["update-bundle", machine + "/bundle", "--from", "estate/updates/4-sequencers"]
        if e.cli(*words, check=False).returncode != 0:  # It may ask for the latest pins, as it does for an old replica's key.
            hand_out_pins(e, e.root + "/estate/updates/4-sequencers/authority.pem")
            e.cli(*words)
    e.restart(*machines)


def scenario():
    e = Estate()
    e.found()
    e.write("more.toml", e.sequencer(6))
    e.cli("govern", "add-sequencers", "more.toml")
    e.copy("estate/machines/m6", "m6/bundle")
    e.start("m6")
    if not os.environ.get("CONTROL"):
        replace_key(e)
    update(e, "m4", "m5")
    update(e, "m1", "m2", "m3")
    if os.environ.get("CONTROL"):
        assert until(lambda: e.status()["verdict"] == "well", 40)
        replace_key(e)
    if not until(lambda: e.status()["verdict"] == "well", 40):
        status = e.status()
        raise Broken("40 s after the last step the ledger is {}: {}".format(status["verdict"], [it["message"][:70] for it in status["findings"][:2]]))
    e.cli("issue", "1", "EUR", "--as", "central-bank")
    return "the ledger has grown, and settles"


run(scenario)
