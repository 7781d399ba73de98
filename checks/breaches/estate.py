"""A consortium on several machines, each of which is a loopback address and a folder with its bundle and its data."""

import json
import os
import random
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from harness import BINARY, CLUSTERS, until


class Estate:
    """Each sequencer is on the machine that `sequencers` names. The members are on `edge`, and the object store is a share."""

    def __init__(self, sequencers: list[str]) -> None:
        self.root = Path(tempfile.mkdtemp(prefix="repro-"))
        self.runs: dict[str, subprocess.Popen[bytes]] = {}
        self.net = f"127.{random.randrange(20, 250)}.{random.randrange(250)}"
        CLUSTERS.append(self)
        (self.root / "share/backups").mkdir(parents=True)
        machines = sorted({*sequencers, "edge"})
        text = f'objects = {{ kind = "directory", path = "{self.root}/share" }}\n[retention]\nsegment_ms = 2000\n'
        for host, name in enumerate(machines, 1):
            text += f'[[machine]]\nname = "{name}"\naddress = "{self.net}.{host}"\nsite = "one"\n'
        for n, name in enumerate(sequencers):
            text += f'[[sequencer]]\nmachine = "{name}"\naddress = {17000 + n}\nhealth = {17010 + n}\n'
        text += "".join(f'[[mediator]]\nmachine = "edge"\nhealth = {17020 + n}\n' for n in range(2))
        text += '[[participant]]\nname = "bank"\nparties = ["bank"]\nreplicas = [{ machine = "edge", api = 17030, health = 17031 }]\n'
        (self.root / "consortium.toml").write_text(text)
        self.cli("init", "consortium.toml").check_returncode()
        for name in machines:
            self.copy("estate/machines/" + name, name)
            self.found(name).check_returncode()
        self.start(*machines)
        assert self.becomes_ready(), self.cli("status")

    def cli(self, *words: str) -> subprocess.CompletedProcess[str]:
        env = dict(os.environ, HARBOURLINE_DIR="estate")
        return subprocess.run([BINARY, *words], cwd=self.root, env=env, capture_output=True, text=True, timeout=120, check=False)

    def govern(self, *words: str) -> dict[str, Any]:
        done = self.cli("govern", *words, "--json")
        answer: dict[str, Any] = json.loads(done.stdout or done.stderr)
        return answer

    def move(self, replica: int, host: int) -> dict[str, Any]:
        return self.govern("move-sequencer", f"sequencer-{replica}", f"{self.net}.{host}:{17000 + replica}")

    def becomes_ready(self) -> bool:
        return bool(until(lambda: self.cli("status").returncode == 0, 90))

    def copy(self, folder: str, machine: str) -> None:
        shutil.copytree(self.root / folder, self.root / machine / "bundle", dirs_exist_ok=True)

    def found(self, machine: str, disk: str = "data") -> subprocess.CompletedProcess[str]:
        return self.cli("found", f"{machine}/bundle", "--data", f"{machine}/{disk}", "--from", "estate/founding")

    def start(self, *machines: str) -> None:
        for machine in machines:
            words = [BINARY, "run", f"{machine}/bundle", "--data", f"{machine}/data"]
            self.runs[machine] = subprocess.Popen(words, cwd=self.root, stderr=subprocess.DEVNULL)

    def stop(self, *machines: str) -> None:
        for machine in machines:
            self.runs[machine].terminate()
        for machine in machines:
            self.runs.pop(machine).wait()

    def close(self) -> None:
        self.stop(*self.runs)
        shutil.rmtree(self.root, ignore_errors=True)
