#!/usr/bin/env python3
"""O50, O59 (docs/operate/governance.md): a command that is cut short is run again, and after a move `machines/OLD/cluster.toml` is copied
over the old bundle, "which then no longer runs the replica".

A sequencer leaves a machine that it shares. The command is killed just after it has rewritten `cluster.toml`, and is run again. It reports
success, but no longer says that the replica has left its machine, and `machines/OLD/cluster.toml` still has it there. With the manual's
steps followed, the old machine runs it again at its next restart. That process takes the seat, at the address which governance has
given up, and the moved replica ends for good with `SEQUENCER_REPLACED`.

Cause: `enact_move` (cluster/src/governance/moving.rs) calls `leave_bundle` after `record`, and takes the old machine from `cluster.toml`.
In the repeat that is the new machine already, so the old bundle is never refreshed.

It needs strace, to choose the moment. With CONTROL=1 the command is not cut short."""

import os
import shutil
import subprocess

from estate import Estate
from harness import BINARY, Broken, run, until


def scenario():
    e = Estate(["shared", "shared", "s2", "s3"])
    os.chdir(e.root)
    address = f"{e.net}.77:17001"
    if not os.environ.get("CONTROL"):
        # It is killed as it is about to put the records' consortium.toml in place, which follows cluster.toml.
        calls, draft = "rename,renameat,renameat2", e.root.resolve() / "estate/governance/consortium.toml.new"
        strace = ["strace", "-o", os.devnull, "-P", draft, "-e", "trace=" + calls, "-e", f"inject={calls}:signal=KILL"]
        cut = subprocess.run([*strace, BINARY, "govern", "move-sequencer", "sequencer-1", address, "--dir", "estate"], capture_output=True, check=False)
        assert cut.returncode in (-9, 137), cut
    made = e.govern("move-sequencer", "sequencer-1", address)

    shutil.copytree("shared/bundle/nodes/sequencer-1", "new/bundle/nodes/sequencer-1")
    e.copy(made["to_copy"][0]["bundle"], "new")
    shutil.copy("estate/machines/shared/cluster.toml", "shared/bundle/cluster.toml")
    e.start("new")
    assert e.becomes_ready(), e.cli("status").stdout
    e.stop("shared")
    e.start("shared")

    def is_replaced():
        return "SEQUENCER_REPLACED" in (e.root / "new/data/nodes/sequencer-1/node.log").read_text()

    if until(is_replaced, 15):
        raise Broken(f"the repeat succeeded, with the warning {made['warning']}. At its restart the old machine ran sequencer-1 again, and the moved one ended with SEQUENCER_REPLACED")
    assert e.becomes_ready(), e.cli("status").stdout
    return "the old machine no longer runs the replica"


run(scenario)
