#!/usr/bin/env python3
"""docs/operate/governance.md, Moving a sequencer: "The others then no longer hear the old process." The machine that a sequencer has
left counts for nothing, even if it still runs. recovery.md: of two processes, the one that started last counts. (G13, N160, F4)

sequencer-1 is moved, and its first machine is switched off. Later it is moved again, and the second machine is left running. All four
are ready. Then two other sequencers restart. One or both never become ready, and say that they wait for replicas which all run. If both,
ordering halts.

Cause: a replica that has ever been moved announces its address on every connection, and `listen` in crates/sequencer/src/node/peers.rs
believes the last announcement before it knows which run has made it. So a replica that has just started often sends everything for
sequencer-1 to the old process, which answers its first round. `agrees_on_runs` (consensus/rollback/survey.rs) then fails in every
round, and nothing makes the new process announce itself again. The old one never ends, since nobody who knows better talks to it.

It is a race, so the restarts are tried up to eight times. With CONTROL=1 the second machine is switched off too."""
from harness import *

SEQUENCERS = [f"sequencer-{n}" for n in range(4)]


class Estate(Cluster):
    """Each sequencer has a machine of its own, and the members share one. A machine's process is `harbourline run`."""

    def __init__(self):
        self.root = tempfile.mkdtemp(prefix="repro-")
        self.dir, self.processes = self.root + "/c", {}
        self.ticket, self.granted, self.to_grant_again = None, {}, {}
        self.net, self.port = f"127.{int(random.randrange(20, 250))}.{int(random.randrange(250))}.", random.randrange(10000, 30000)
        self.machines = SEQUENCERS + ["members"]
        text = "".join(f'[[machine]]\nname = "{name}"\nsite = "one"\naddress = "{self.net}{n}"\n' for n, name in enumerate(self.machines, 1))
        text += "".join(f'[[sequencer]]\nmachine = "{name}"\naddress = {int(self.port)}\nhealth = {int(self.port + 1)}\n' for name in SEQUENCERS)
        text += f'[[object_server]]\nmachine = "members"\naddress = {int(self.port)}\nhealth = {int(self.port + 1)}\n'
        text += "".join(f'[[mediator]]\nmachine = "members"\nhealth = {int(self.port + n)}\n' for n in (2, 3))
        text += '[[participant]]\nname = "central-bank"\nparties = ["central-bank"]\n'
        text += f'replicas = [{{ machine = "members", api = {int(self.port + 4)}, health = {int(self.port + 5)} }}]\n'
        text += '[[instrument]]\nname = "EUR"\nkind = "cash"\nissuer = "central-bank"\n'
        with open(self.root + "/consortium.toml", "w") as file:
            file.write(text)
        CLUSTERS.append(self)
        self.cli("init", self.root + "/consortium.toml")
        self.api_at = {"central-bank": [f"{self.net}5:{int(self.port + 4)}"]}
        self.health_at = {name: f"{self.net}{n}:{int(self.port + 1)}" for n, name in enumerate(SEQUENCERS, 1)}
        self.tls = ssl.create_default_context(cafile=self.dir + "/clients/authority.pem")
        for name in self.machines:
            shutil.copytree(f"{self.dir}/machines/{name}", self.on(name, "bundle"))
            self.cli("found", self.on(name, "bundle"), "--data", self.on(name, "data"), "--from", self.dir + "/founding")

    def on(self, machine, what):
        return f"{self.root}/{machine}/{what}"

    def start(self, *machines):
        for name in machines:
            with open(self.on(name, "log"), "a") as log:
                words = [BINARY, "run", self.on(name, "bundle"), "--data", self.on(name, "data")]
                self.processes[name] = subprocess.Popen(words, stdout=log, stderr=log)

    def health(self, node):
        try:
            link = http.client.HTTPConnection(self.health_at[node], timeout=2)
            link.request("GET", "/healthz")
            return json.load(link.getresponse())
        except (OSError, ValueError, http.client.HTTPException):
            return {"ready": False, "waiting_for": "(no answer)"}

    def issue(self):
        try:
            link = self.connect("central-bank")
            legs = [leg("central-bank", "central-bank", 1, kind="KIND_ISSUE")]
            self.send(link, "central-bank", "submit", {"submitter": "central-bank", "trade_id": f"t-{random.getrandbits(64):x}", "legs": legs, "wait": True})
            return outcome(json.load(link.getresponse()))
        except OSError:
            return "no answer"


def scenario():
    c = Estate()
    all_ready = lambda: all(c.health(node)["ready"] for node in SEQUENCERS)
    c.start(*c.machines)
    assert until(all_ready, 60) and until(lambda: c.issue() == "COMMITTED", 60)
    for host, left, machine in (8, "sequencer-1", "second"), (9, "second", "third"):
        said = c.cli("govern", "move-sequencer", "sequencer-1", f"{c.net}{host}:{int(c.port)}", "--health-port", str(c.port + 1))
        shutil.copytree(c.on(left, "bundle"), c.on(machine, "bundle"))
        shutil.copytree(re.search(r"copy (\S+) over the bundle", said).group(1), c.on(machine, "bundle"), dirs_exist_ok=True)
        if left == "sequencer-1" or os.environ.get("CONTROL") == "1":
            c.kill(left)
        c.health_at["sequencer-1"] = f"{c.net}{host}:{int(c.port + 1)}"
        c.start(machine)
        assert until(all_ready, 60) and until(lambda: c.issue() == "COMMITTED", 60)
        time.sleep(2)

    for attempt in range(1, 9):
        c.kill("sequencer-2", "sequencer-3", number=signal.SIGTERM)
        time.sleep(random.random())
        c.start("sequencer-2", "sequencer-3")
        if not until(all_ready, 40):
            unready = {node: c.health(node)["waiting_for"] for node in SEQUENCERS}
            unready = {node: what for node, what in unready.items() if what}
            raise Broken(f"40 s after restart {attempt}, a trade gets {c.issue()}, and these are not ready: {unready}")
        time.sleep(1)
    return "the machine that was left made no difference to eight restarts"


run(scenario)
