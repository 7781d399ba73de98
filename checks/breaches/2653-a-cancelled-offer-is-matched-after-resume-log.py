#!/usr/bin/env python3
"""An offer whose cancellation was confirmed is open and matched after `resume-log`, and keeps its replacement from settling.

Promise (docs/operate/recovery.md, The way on): "Revocations, cancellations and holds survive. Each node keeps its own copies, and
makes them again before it votes or answers."

What happens: a offers bonds to b, and cancels that unmatched offer, which is answered CANCELLED. The sequencers come back on disks
from before the cancellation, and governance resumes the log. a's node, with its own disk, is started a few seconds after b's. By then
b has offered the other side. a's old offer is then not cancelled, but matched and on hold. The offer that a makes in its place stays
unmatched, although it is funded and b has given the same terms. Lifting the old offer's hold would settle it.

Cause: `offer_retraction` in crates/participant/src/snapshot/submissions/offers.rs repeats a cancellation as an ordinary request to
cancel, and `advance_offer` in core/offer/life_cycle.rs lets that end an offer only while its bond is loose. The counterparty's node
binds the match without a's. The fence in core/recovery/retractions.rs withholds only votes, and the copy does not say that the
request had ended the offer.

CONTROL=1 starts a's node before b offers.
"""
from harness import *

SEQUENCERS = [f"sequencer-{n}" for n in range(4)]


def copy_disks(c):
    time.sleep(1)
    c.send_signal(signal.SIGSTOP, *SEQUENCERS)
    time.sleep(0.2)
    for node in SEQUENCERS:
        shutil.copytree(f"{c.dir}/nodes/{node}/data", f"{c.root}/{node}")
    c.send_signal(signal.SIGCONT, *SEQUENCERS)
    time.sleep(3)


def resume_from_copies(c):
    def all_ready():
        c.start(*[node for node in c.processes if c.processes[node].poll() is not None])  # As `harbourline run` does.
        return all(c.health(node)["ready"] for node in c.processes)

    c.kill(*SEQUENCERS)
    c.wipe(*SEQUENCERS)
    for node in SEQUENCERS:
        os.rename(f"{c.root}/{node}", f"{c.dir}/nodes/{node}/data")
    c.start(*SEQUENCERS)
    assert until(lambda: all("LOG_LOST" in c.health(node).get("alarms", ()) for node in SEQUENCERS), 60), "the old disks were not noticed"
    after = re.search(r"after offset (\d+)", c.cli("govern", "resume-log", check=False)).group(1)
    c.cli("govern", "resume-log", "--lost-after", after)
    assert until(all_ready, 60), "the ledger did not go on"


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "a": 1, "b": 1}, sequencers=4)
    c.up()
    c.fund("a", 100, "XS1", "registrar")
    c.fund("b", 9000)
    terms = {"instrument": "XS1", "quantity": 100, "currency": "EUR", "cash_amount": 9000, "settle_by": FAR}
    sell = lambda it: c.call("a", "make-offer", party="a", counterparty="b", direction="DIRECTION_DELIVER", reference=it, **terms)
    state = lambda party, reference: c.call(party, "offer", party=party, reference=reference)["state"]
    assert sell("old")["state"] == "STATE_UNMATCHED"
    copy_disks(c)
    assert c.call("a", "cancel-offer", party="a", reference="old")["state"] == "STATE_CANCELLED"
    time.sleep(3)
    c.kill("a", number=signal.SIGTERM)
    resume_from_copies(c)

    if os.environ.get("CONTROL"):
        c.up("a")
    bought = c.call("b", "make-offer", party="b", counterparty="a", direction="DIRECTION_RECEIVE", reference="buy", **terms)
    time.sleep(2)
    if "a" not in c.processes:
        c.up("a")
    if "error" in bought:
        c.call("b", "make-offer", party="b", counterparty="a", direction="DIRECTION_RECEIVE", reference="buy", **terms)
    assert "error" not in sell("new")
    if not until(lambda: state("a", "old") == "STATE_CANCELLED", 15):
        facts = state("a", "old"), state("a", "new"), state("b", "buy")
        raise Broken("the offer that was answered CANCELLED is {}; its replacement is {}, and b's offer {}".format(*facts))
    return "the offer stayed cancelled"


run(scenario)
