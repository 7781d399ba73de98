#!/usr/bin/env python3
"""O54 (docs/operate/governance.md): a proposal lapses after seven days or `--valid-for`, and is then a `STALE_PROPOSAL`.

A proposal to retire a sequencer has lapsed. `sign` still signs it, and says to submit it. `submit` says `NOT_APPROVED`, that it has too few signatures,
and that the governors should sign it, although a quorum has. An order to resume the log takes the same path, while the ledger is halted.

Cause: `Proposal::review` and `submit` (cluster/src/governance/proposal.rs) call `check_is_current` only for a change, and a replica gives
the same `NotApproved` for a lapse as for a missing signature.

With CONTROL=1 the proposal is a change, and not an order."""

import os
import time

from harness import Broken, Cluster, run


def scenario():
    c = Cluster({"bank-a": 1}, sequencers=4)
    c.up()
    file, words = c.root + "/proposal", ("set-timeout", "5s") if os.environ.get("CONTROL") else ("retire-sequencer", "sequencer-3")
    c.cli("govern", *words, "--propose", file, "--valid-for", "3s")
    time.sleep(5)
    signed, submitted = (c.cli("govern", step, file, check=False) for step in ("sign", "submit"))
    if "STALE_PROPOSAL" not in submitted:
        raise Broken(f"after the lapse, `sign` ends with {signed.splitlines()[-1].replace(file, 'FILE')!r}, and `submit` gets {submitted.split('. ')[0]}")
    return "the lapse was named"


run(scenario)
