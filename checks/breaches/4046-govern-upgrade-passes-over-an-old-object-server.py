#!/usr/bin/env python3
"""upgrade.md: `govern upgrade` asks each node for its build, and "lists other nodes under `behind` or `unanswered`" (N187).

All machines but the object server's are given the new build. `govern upgrade` lists nobody, and `status` says that all is well. A member is
then admitted as governance.md says, and the object server is restarted with its update. It turns the newcomer away, which never gets ready.

Cause: `enact_upgrade` in crates/cluster/src/governance/upgrade.rs leaves object servers out, as one "never reads what it holds". But from
format 6 on an admission's update has the tenant only in `governed/`, which format 5 does not read.

Needs FORMAT_5_HARBOURLINE. With CONTROL=1 the object server gets the new build too."""
from pathlib import Path

import estate
from harness import *

OLD = os.environ.get("FORMAT_5_HARBOURLINE", "")


class Served(estate.Estate):
    def __init__(self) -> None:
        self.root, self.runs, self.net = Path(tempfile.mkdtemp(prefix="repro-")), {}, f"127.{random.randrange(20, 250)}.{random.randrange(250)}"
        CLUSTERS.append(self)
        text = self.machine("store", 2) + '[[object_server]]\nmachine = "store"\naddress = 17000\nhealth = 17001\n' + self.member("core", 1)
        text += "".join(f'[[sequencer]]\nmachine = "core"\naddress = {17000 + n}\nhealth = {17010 + n}\n' for n in range(4))
        text += "".join(f'[[mediator]]\nmachine = "core"\nhealth = {17020 + n}\n' for n in range(2))
        (self.root / "consortium.toml").write_text(text)
        self.cli("init", "consortium.toml").check_returncode()
        for name in "core", "store":
            self.copy("estate/machines/" + name, name)
            self.found(name).check_returncode()
        self.start("core", "store")
        assert self.becomes_ready()

    def machine(self, name: str, host: int) -> str:
        return f'[[machine]]\nname = "{name}"\naddress = "{self.net}.{host}"\nsite = "one"\n'

    def member(self, name: str, host: int) -> str:
        replica = f'{{ machine = "{name}", api = 17030, health = 17031 }}'
        return self.machine(name, host) + f'[[participant]]\nname = "{name}"\nparties = ["{name}"]\nreplicas = [{replica}]\n'


def scenario() -> str:
    estate.BINARY = OLD
    e = Served()
    estate.BINARY = BINARY
    e.stop("core")
    e.start("core")

    def restart_the_store() -> None:
        e.stop("store")
        estate.BINARY = BINARY if os.environ.get("CONTROL") else OLD
        e.start("store")
        estate.BINARY = BINARY

    restart_the_store()
    assert e.becomes_ready()
    listed = e.govern("upgrade")["behind"]
    if listed:
        return f"`govern upgrade` names {listed}"
    assert e.becomes_ready()
    (e.root / "new.toml").write_text(e.member("new", 3))
    (e.root / "new.application").write_text(e.cli("apply", "new.toml", "--dir", "applied").stdout)
    e.copy("applied/machines/new", "new")
    for step in e.govern("admit", "new", "--application", "new.application")["to_copy"]:
        e.copy(step["bundle"], "new" if step["bundle"].endswith("new") else "store")
    restart_the_store()
    e.start("new")
    if not until(lambda: e.cli("status").returncode == 0, 40):
        raise Broken("`govern upgrade` named no node as behind, and after an admission: " + " ".join(e.cli("status").stdout.split("┘")[-1].split()))
    return "the newcomer serves"


run(scenario)
