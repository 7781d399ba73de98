"""A released build's command line, as make.py drives it."""

import json
import re
import shlex
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

FAR_YEARS = 90
FAR = f"{FAR_YEARS}years"


@dataclass
class Release:
    """The release's command line, on the cluster in `root`."""

    binary: Path
    root: Path
    environment: dict[str, str]

    def command(self, line: str) -> list[str]:
        return [str(self.binary), "--json", *shlex.split(line)]

    def text(self, line: str) -> str:
        return subprocess.check_output(self.command(line), env=self.environment, text=True)

    def run(self, line: str) -> list[Any]:
        return [json.loads(it) for it in self.text(line).splitlines()]

    def pay(self, prefix: str, count: int) -> None:
        for number in range(count):
            self.run(
                f"submit --as bank-a --id {prefix}{number} "
                f"'{number + 10} EUR from bank-a to bank-b memo Zahlung für {number}' "
                "'1 XS0001 from bank-b to bank-a'"
            )

    def set_backup_interval(self, interval_ms: int) -> None:
        for file in self.root.glob("cluster/nodes/*/node.toml"):
            set_line(file, "interval_ms", str(interval_ms))


def set_line(file: Path, key: str, value: str) -> None:
    file.write_text(re.sub(rf"(?m)^{key} = .*$", f"{key} = {value}", file.read_text()))


def wait_until(what: str, is_so: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 300
    while not is_so():
        if time.monotonic() > deadline:
            sys.exit(f"gave up waiting until {what}")
        time.sleep(0.2)
