#!/usr/bin/env python3
"""docs/operate/governance.md, Moving a sequencer: copy the files that the command names, "and `run` it there, on its disk or an empty
one. ... If the log is halted, the command first changes only the replica's files. Start the replica with those, and give the command
again once the log goes on." (G3, G12, G13)

Four sequencers on separate machines lose power, and the machine of sequencer-0 does not come back. The others wait for it. The operator
moves it, on its own disk, exactly as above. It wins the election, as it has the whole log and the shortest timeout. But its address is not
in the registry yet, so no member finds the leader. Nor does governance: the second `move-sequencer` fails with NOT_READY every time,
although all four sequencers are ready. So the move is never announced, and no trade settles again.

Cause: after `Relocated::ToCopy`, `relocate_missing_sequencer` (crates/cluster/src/governance/moving.rs) leaves the new address in no
file that governance reads, and the second run returns `None` from it. `move_sequencer` in
crates/harbourline/src/commands/governing/govern.rs then dials the old addresses alone. Nothing keeps an unannounced replica from leading.

With CONTROL=1 the replica is moved to an empty disk, and so does not lead."""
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
    leaders = lambda: [node for node in SEQUENCERS if c.health(node).get("leader")]
    c.start(*c.machines)
    assert until(all_ready, 60) and until(lambda: c.issue() == "COMMITTED", 60)
    c.kill(*reversed(SEQUENCERS))
    time.sleep(1)
    c.start(*SEQUENCERS[1:])
    assert until(lambda: all("sequencer-0" in c.health(node)["waiting_for"] for node in SEQUENCERS[1:]), 30)

    move = ["govern", "move-sequencer", "sequencer-0", f"{c.net}9:{int(c.port)}", "--health-port", str(c.port + 1)]
    update = re.search(r"Copy (\S+) over the bundle", c.cli(*move, check=False))
    assert update, "the command named no files"
    shutil.copytree(update.group(1), c.on("sequencer-0", "bundle"), dirs_exist_ok=True)
    if os.environ.get("CONTROL") == "1":
        shutil.rmtree(c.on("sequencer-0", "data"))
    c.health_at["sequencer-0"] = f"{c.net}9:{int(c.port + 1)}"
    c.start("sequencer-0")
    assert until(all_ready, 60), [c.health(node) for node in SEQUENCERS]
    for _ in range(2):
        said = c.cli(*move, check=False)
        if "error[" not in said:
            break
    else:
        raise Broken("{} leads, a trade gets {}, and the move cannot be announced: {}".format("".join(leaders()) or "nobody", c.issue(), said.splitlines()[0]))
    if not until(lambda: c.issue() == "COMMITTED", 30):
        raise Broken("the move was announced, and no trade settles")
    return "the move was announced, and trades settle under " + "".join(leaders())


run(scenario)
