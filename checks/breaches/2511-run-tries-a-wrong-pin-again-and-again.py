#!/usr/bin/env python3
"""hardware.md: "After `WRONG_PIN`, `run` does not restart the node, because a token locks after a few tries."

A participant's keys are wrapped, and its machine starts with a wrong PIN while the disk with its log is full. `run` starts the node again and
again, five times within two seconds, and each start tries the wrong PIN. A real token is locked by then. A limit on the size of files stands
in for the full disk.

Cause: `run` learns why a node ended only by reading the node's log file back (`Process::failure` and `log_tail` in
crates/cluster/src/processes/child.rs). Without the last line there, `keep_running` in processes/service.rs sees NODE_ENDED, and tries again.

Needs SoftHSM. CONTROL=1 leaves the log its room."""
import resource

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
    e.stop("m4")
    os.mkdir(e.root + "/tokens")
    e.write("softhsm2.conf", f"directories.tokendir = {e.root}/tokens\n")
    os.environ["SOFTHSM2_CONF"] = e.root + "/softhsm2.conf"
    subprocess.run(["softhsm2-util", "--init-token", "--free", "--label", "bank", "--pin", "123456", "--so-pin", "654321"], check=True, capture_output=True)
    e.write("pin", "123456\n")
    e.cli(*["wrap-keys", "m4/bundle/nodes/central-bank/keys", "--module", "/usr/lib/softhsm/libsofthsm2.so", "--token", "bank", "--pin-file", "pin"])
    e.write("pin", "123465\n")

    e.write(log := "m4/data/nodes/central-bank/node.log", "an earlier line\n" * 10**5)
    room = resource.RLIM_INFINITY if os.environ.get("CONTROL") else os.path.getsize(e.root + "/" + log)
    words, limit = [BINARY, *["run", "m4/bundle", "--data", "m4/data"]], lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (room, room))
    service = e.runs["m4"] = subprocess.Popen(words, cwd=e.root, stderr=subprocess.PIPE, text=True, preexec_fn=limit)
    time.sleep(8)
    e.stop("m4")
    starts = len(re.findall(r" started node=", service.stderr.read()))
    assert starts
    if starts > 1:
        raise Broken(f"within 8 s, `run` started the node {starts} times with a wrong PIN")
    return "the wrong PIN was tried once"


run(scenario)
