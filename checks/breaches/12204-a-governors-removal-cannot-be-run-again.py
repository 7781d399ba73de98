#!/usr/bin/env python3
"""O50 (docs/operate/governance.md): "If a command is cut short, run it again."

`govern set-governors --remove NAME` is killed after the log has taken it. The repeat fails with `BAD_CONFIG`, "there is no governor", just as for
a misspelt name, and says that trying again will not help. With `--add` beside it, the operator is never told which folder the new governor needs.

Cause: `set_governors` (cluster/src/governance/governors.rs) checks the names against the present council before `make` can find that the
registry has the change.

It needs strace, to choose the moment. With CONTROL=1 the command is not cut short."""

import os
import subprocess

from harness import BINARY, Broken, Cluster, run


def scenario():
    c = Cluster({"bank-a": 1}, sequencers=4)
    os.chdir(c.root)
    c.up()
    for name in "alice", "bob":
        with open(name + ".governor", "w") as file:
            subprocess.run([BINARY, "new-governor", name, "--dir", name], stdout=file, check=True)
    c.cli("govern", "set-governors", "--add", "alice.governor")
    words = ["govern", "set-governors", "--remove", "alice", "--add", "bob.governor", "--dir", c.dir]
    calls, when = "rename,renameat,renameat2", 0
    while not os.environ.get("CONTROL") and "alice" in c.cli("govern", "governors"):
        when += 1
        strace = ["strace", "-o", os.devnull, "-e", "trace=" + calls, "-e", f"inject={calls}:signal=KILL:when={when}"]
        assert subprocess.run([*strace, BINARY, *words], capture_output=True, check=False).returncode in (-9, 137), "it was not cut short"
    said = c.cli(*words, check=False)
    if "governors/bob" not in said:
        raise Broken("the repeat of a command that was cut short gets: " + " ".join(said.split()))
    return "the command names the new governor's folder"


run(scenario)
