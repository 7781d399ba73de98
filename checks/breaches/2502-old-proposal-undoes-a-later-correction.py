#!/usr/bin/env python3
"""governance.md, "Proposals": "One becomes a `STALE_PROPOSAL` after another change to the same name, member or setting".

Two of three governors sign a proposal to correct EUR's decimals to 3. They see that this is wrong too, leave it, and put 2 in force with a
second proposal. The first is not stale. Any one governor can submit it for the rest of its seven days, and every amount of EUR that people
read or type is then off by a factor of ten. The same holds for an ISIN and for a BIC.

Cause: `Change::topic` in crates/seal/src/change.rs gives `Change::Add` no topic, "since their order does not matter". With `--correct` it does.
The draft also has the same bytes as before, since it holds only the new value, so `check_has_no_conflict` passes it.

CONTROL=1 has the two proposals set the decision timeout instead."""
from harness import *


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1}, sequencers=4)
    c.up()
    euro = ["add-instrument", "EUR", "--kind", "cash", "--issuer", "central-bank", "--correct", "--decimals"]
    c.cli("govern", *euro, "0")
    names, home = ("alice", "bob"), lambda name: c.root + "/" + name
    for name in names:
        with open(home(name) + ".governor", "w") as file:
            file.write(subprocess.run([BINARY, "new-governor", name, "--dir", home(name)], capture_output=True, text=True, check=True).stdout)
    c.cli("govern", "set-governors", "--threshold", "2", "--add", *[home(name) + ".governor" for name in names])
    for name in names:
        shutil.copytree(c.dir + "/governors/" + name, home(name), dirs_exist_ok=True)

    for value in "3", "2":
        change = ["set-timeout", value + "0s"] if os.environ.get("CONTROL") else euro + [value]
        c.cli("govern", *change, "--propose", home(value), "--dir", home("alice"))
        c.cli("govern", "sign", home(value), "--dir", home("bob"))

    def in_force():
        registry = c.call("bank-a", "registry", catch_up=True)
        return {"decimals": registry["instruments"][0]["decimals"], "timeout_ms": registry["decision_timeout_ms"]}

    c.cli("govern", "submit", home("2"))
    corrected = in_force()
    said = c.cli("govern", "submit", home("3"), check=False)
    if in_force() != corrected:
        raise Broken(f"a proposal from before a change to the same name was carried out: {corrected} became {in_force()}")
    return "the earlier proposal is refused: " + said[:60]


run(scenario)
