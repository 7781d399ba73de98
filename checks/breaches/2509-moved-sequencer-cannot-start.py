#!/usr/bin/env python3
"""governance.md: "`govern move-sequencer sequencer-1 HOST:PORT` announces a new address. Copy the files that it names over that replica's bundle,
and `run` it there, on its disk or an empty one." deploy.md, "Replacing a machine": "For a new address, move it."

sequencer-2's machine is lost, and the replica is moved to a new one with just that command. The file that it hands out still has the health port
at the lost machine's IP address. The new machine cannot listen there, so the replica ends at each start, and never joins. cluster.toml keeps
that address too, so `status` could not see it, and no other replica can be moved. No page mentions `--health-port`. A move that works, or a
refusal that asks for the port, would both be right.

All loopback addresses are this host's, so a socket that is bound and does not listen stands in for an address that has gone.

Cause: `moved` in crates/cluster/src/governance/moving.rs keeps the old health endpoint, host and all, also when the replica's host changes.

CONTROL=1 adds `--health-port`."""
import socket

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
    e.stop("m3")
    gone = socket.socket()
    gone.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    gone.bind((e.net + "3", 17001))
    gone.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 0)

    more = ["--health-port", "17001"] if os.environ.get("CONTROL") else []
    moved = e.cli("govern", "move-sequencer", "sequencer-2", e.net + "8:17000", *more, "--json", check=False)
    if moved.returncode != 0:
        assert "health" in moved.stdout + moved.stderr, moved
        return "the command asks for the health port"
    e.copy("m3/bundle", "m8/bundle")
    e.copy(json.loads(moved.stdout)["to_copy"][0]["bundle"], "m8/bundle")
    e.start("m8")
    if not until(lambda: e.status()["ready"], 25):
        health = re.search(r"^health = .*", open(e.root + "/m8/bundle/nodes/sequencer-2/node.toml").read(), re.M).group(0)  # noqa: SIM115
        raise Broken(f"the replica was moved to {e.net}8 as the page says, and does not start there, since its file has {health}")
    return "the moved replica is ready"


run(scenario)
