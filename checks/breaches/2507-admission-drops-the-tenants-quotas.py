#!/usr/bin/env python3
"""quotas.md, "A tenant's quota": "For a fixed figure, add `quota_bytes` to the tenant in the server's `node.toml`, and restart it."

The object server's operator does that, and the quota holds. Governance later admits a member, and names a folder "to copy over that node's
bundle". The folder has a whole `node.toml` from governance's own copy, which never had the operator's settings. So every tenant's quota is
gone without a word, and the member that was held to 1 MB may fill two thirds of the disk again.

Cause: `enact_admission` in crates/cluster/src/governance/admission.rs adds the tenants to the copy under machines/, and `write_update` in
bundle.rs ships that file whole. (`update-bundle` edits in place for just this reason.)

CONTROL=1 leaves out the admission, and only restarts the server."""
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


def scenario():
    e = Estate()
    e.found()
    file = "m5/bundle/nodes/objects-0/node.toml"
    text, count = re.subn(r'(folder = "backups/member-\d+"\n)', r"\1quota_bytes = 1000000\n", open(e.root + "/" + file).read())  # noqa: SIM115
    assert count == 1
    e.write(file, text)
    e.restart("m5")

    if not os.environ.get("CONTROL"):
        e.write("bank-d.toml", e.participant("bank-d", 7))
        e.write("bank-d.application", e.cli("apply", "bank-d.toml", "--dir", "bank-d").stdout)
        admitted = json.loads(e.cli("govern", "admit", "bank-d", "--application", "bank-d.application", "--json").stdout)
        for update in admitted["to_copy"]:
            if update["machine"] == "m5":
                e.copy(update["bundle"], "m5/bundle")
    e.restart("m5")

    for _ in range(20):
        one = {"sender": "central-bank", "receiver": "central-bank", "instrument": "EUR", "amount": 1, "kind": "issue"}
        e.write("legs.json", json.dumps([dict(one, memo=os.urandom(2000).hex()) for _ in range(60)]))
        e.cli("submit", "--file", "legs.json", "--as", "central-bank")
    stored = lambda: sum(os.path.getsize(it) for it in glob.glob(e.root + "/m5/data/nodes/objects-0/data/**/*.part", recursive=True))
    if until(lambda: stored() > 2 * 10**6, 10):
        raise Broken(f"after the admission, a tenant whose quota was 1,000,000 bytes stores {int(stored())}")
    return f"the tenant stores {int(stored())} bytes"


run(scenario)
