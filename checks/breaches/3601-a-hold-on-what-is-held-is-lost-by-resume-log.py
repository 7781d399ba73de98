#!/usr/bin/env python3
"""docs/operate/recovery.md, The way on: "Revocations, cancellations and holds survive." dates.md: "Once a hold has succeeded, nothing settles until it is
lifted." (L12, N184, N63, I46)

A bank has asked to cancel a matched offer. It then puts a hold of its own on it, which is confirmed. The sequencers go on from disks that have the request and
lack the hold. The bank withdraws only its request to cancel, and the bonds are delivered. There is no retry and no late copy.

The cause: a hold on what is held already is no retraction (`Amendment::restriction` in ledger/src/controls.rs, through `OfferChange::retraction` and
`on_controls_amended`), so no copy of it is kept and it is not made again. With CONTROL=1 the log is not lost."""
from harness import *

CONTROL = bool(os.environ.get("CONTROL"))
SEQUENCERS = [f"sequencer-{n}" for n in range(4)]


def copy_disks(c):
    c.send_signal(signal.SIGSTOP, *SEQUENCERS)
    time.sleep(0.2)
    for node in SEQUENCERS:
        shutil.copytree(f"{c.dir}/nodes/{node}/data", f"{c.root}/{node}-old")
    c.send_signal(signal.SIGCONT, *SEQUENCERS)
    time.sleep(3)


def go_on_from_the_copies(c):
    def all_ready():
        c.start(*[node for node in c.nodes if c.processes[node].poll() is not None])  # As `harbourline run` does.
        return all(c.health(node)["ready"] for node in c.nodes)

    c.kill(*SEQUENCERS)
    c.wipe(*SEQUENCERS)
    for node in SEQUENCERS:
        os.rename(f"{c.root}/{node}-old", f"{c.dir}/nodes/{node}/data")
    c.start(*SEQUENCERS)
    assert until(lambda: all("LOG_LOST" in c.health(node).get("alarms", ()) for node in SEQUENCERS), 30), "the old disks were not noticed"
    after = re.search(r"after offset (\d+)", c.cli("govern", "resume-log", check=False)).group(1)
    c.cli("govern", "resume-log", "--lost-after", after)
    assert until(all_ready, 60), "the ledger did not go on"


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    terms, own = {"instrument": "XS1", "quantity": 100, "settle_by": FAR}, {"party": "bank-a", "reference": "S1"}
    assert "error" not in c.call("bank-a", "make-offer", counterparty="bank-b", direction="DIRECTION_DELIVER", **own, **terms)
    assert "error" not in c.call("bank-b", "make-offer", party="bank-b", reference="P1", counterparty="bank-a", direction="DIRECTION_RECEIVE", **terms)
    assert until(lambda: c.call("bank-a", "offer", **own)["state"] == "STATE_PENDING", 20)
    assert c.call("bank-a", "cancel-offer", change_id="c1", **own)["cancel_requested"]
    time.sleep(1)
    copy_disks(c)
    assert c.call("bank-a", "amend-offer", hold="HOLD_ON", change_id="h1", **own)["revision"] == 2
    time.sleep(1)
    if not CONTROL:
        go_on_from_the_copies(c)
    assert not c.call("bank-a", "amend-offer", withdraw_cancellation=True, **own)["cancel_requested"]
    c.fund("bank-a", 100, "XS1", "registrar")
    if until(lambda: c.balance("bank-b", "XS1") == 100, 8):
        raise Broken("a hold was confirmed and nobody lifted it, and the bonds were delivered")
    return "the hold stands"


run(scenario)
