#!/usr/bin/env python3
"""governance.md, "Proposals": "`govern void-proposals` takes back all signatures so far." Governors sign it as "Void every other proposal that is
going round", and it answers "Every earlier proposal is void".

Two of three governors sign a proposal to retire sequencer-3, think again, and void all proposals. The third governor, who signed nothing,
then submits the first one, and the sequencer is retired. The ledger then survives no further failure.

Cause: `Change::Withdraw` only clears the charter's recent changes (crates/seal/src/change.rs). An order's digest (`Order::digest` in
crates/stream/src/charter.rs) names nothing that this changes, and `Proposal::submit` in crates/cluster/src/governance/proposal.rs does not look.

CONTROL=1 has the first proposal suspend a party instead."""
from harness import *


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1}, sequencers=4)
    c.up()
    names, home = ("alice", "bob"), lambda name: c.root + "/" + name
    for name in names:
        with open(home(name) + ".governor", "w") as file:
            file.write(subprocess.run([BINARY, "new-governor", name, "--dir", home(name)], capture_output=True, text=True, check=True).stdout)
    c.cli("govern", "set-governors", "--threshold", "2", "--add", *[home(name) + ".governor" for name in names])
    for name in names:
        shutil.copytree(c.dir + "/governors/" + name, home(name), dirs_exist_ok=True)

    first = ["suspend", "--party", "bank-a"] if os.environ.get("CONTROL") else ["retire-sequencer", "sequencer-3"]
    for file, change in ("first", first), ("void", ["void-proposals"]):
        c.cli("govern", *change, "--propose", home(file), "--dir", home("alice"))
        c.cli("govern", "sign", home(file), "--dir", home("bob"))
    voided = c.cli("govern", "submit", home("void"))
    said = c.cli("govern", "submit", home("first"), check=False)
    if not said.startswith("error"):
        raise Broken("after {!r}, an earlier proposal was carried out: {}".format(voided.split(",")[0], said.strip()))
    return "the voided proposal is refused: " + said[:60]


run(scenario)
