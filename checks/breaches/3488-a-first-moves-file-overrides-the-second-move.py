#!/usr/bin/env python3
"""governance.md: "Copy the files that it names over that replica's bundle, and `run` it there". Until `govern upgrade`, either release may be used (S23, S25).

The fix of 2507 has caused this. On a ledger of format 5, the new command moves a sequencer. Later the released command moves it again, and its
update is copied over the bundle. The replica listens at the first address and announces that, so it is never found where the registry has it.

Cause: `write_update_with` in crates/cluster/src/bundle.rs writes `governed/place.toml` under format 5 too. That overrides every later `node.toml`.
Needs a build of format 5 in $FORMAT_5_HARBOURLINE. CONTROL=1 makes both moves with the released command."""
from harness import *

OLD = os.environ["FORMAT_5_HARBOURLINE"]


class Estate:
    """Machines m1, m2 and so on, each a loopback address and a folder with its bundle and its data."""

    def __init__(self):
        self.root, self.runs = tempfile.mkdtemp(prefix="repro-"), {}
        self.net = f"127.{int(random.randrange(20, 250))}.{int(random.randrange(250))}."
        CLUSTERS.append(self)

    def cli(self, *words, check=True, binary=BINARY):
        done = subprocess.run([binary, *words], cwd=self.root, env=dict(os.environ, HARBOURLINE_DIR="estate"), capture_output=True, text=True, timeout=120)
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
        text = "backup_interval_ms = 500\n" + "".join(map(self.sequencer, (1, 2, 3))) + self.participant("central-bank", 4) + self.machine(5)
        text += '[[object_server]]\nmachine = "m5"\naddress = 17010\nhealth = 17011\n[[instrument]]\nname = "EUR"\nkind = "cash"\nissuer = "central-bank"\n'
        self.write("consortium.toml", text + '[[mediator]]\nmachine = "m1"\nhealth = 17003\n[[mediator]]\nmachine = "m2"\nhealth = 17003\n')
        self.cli("init", "consortium.toml", binary=OLD)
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
    for host, binary in ("8", OLD if os.environ.get("CONTROL") else BINARY), ("9", OLD):
        moved = e.cli("govern", "move-sequencer", "sequencer-2", f"{e.net}{host}:17000", "--health-port", "17001", "--json", binary=binary)
        e.copy(json.loads(moved.stdout)["to_copy"][0]["bundle"], "m3/bundle")
        e.restart("m3")
        if not until(lambda: e.status()["ready"], 25):
            assert host == "9", "the first move has failed"
            link = http.client.HTTPConnection(e.net + "8:17001", timeout=2)
            link.request("GET", "/healthz")
            raise Broken(f"the replica was moved to {e.net}9, and runs at {e.net}8 with status {link.getresponse().status}")
    return "the replica is ready after each move"


run(scenario)
