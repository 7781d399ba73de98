#!/usr/bin/env python3
"""docs/integrate/api.md, Retrying: with a fixed `change_id` and `expires_at`, a change of mandates "takes effect at most once", and "A grant never undoes a change
that its caller had not seen". recovery.md, The way on: revocations survive `resume-log`. (A4, A9, L12)

A bank grants a mandate, with an id, an expiry and `as_of`, and then revokes it, which is confirmed. The sequencers go on from disks that have neither change.
The job that granted it has lost its answer, and repeats the same call. The mandate is back, and the grantee takes the cash.

The cause: a lost revocation is made again only if a mandate is on file (`revocation` in core/recovery/retractions/repetition.rs). So the resumed log has no note
of a change after `as_of`, although "a revocation counts even if nothing was on file" (`note_each`). With CONTROL=1 the log is not lost."""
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
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 100)
    seen = c.call("bank-a", "mandates", grantor="bank-a")["offset"]
    time.sleep(1)
    copy_disks(c)
    mandate = {"grantee": "bank-b", "instruments": ["EUR"], "limit": 100, "expires_at": FAR}
    grant = {"grantor": "bank-a", "grant": [mandate], "change_id": "g1", "expires_at": int((time.time() + 600) * 1e6), "as_of": seen}
    assert "error" not in c.call("bank-a", "set-mandates", **grant)
    assert "error" not in c.call("bank-a", "set-mandates", grantor="bank-a", revoke=[{"grantee": "bank-b"}], change_id="r1")
    time.sleep(1)
    if not CONTROL:
        go_on_from_the_copies(c)
    c.call("bank-a", "set-mandates", **grant)
    taken = outcome(c.submit("bank-b", "take", leg("bank-a", "bank-b", 100)))
    if taken == "COMMITTED":
        raise Broken("one grant took effect twice, the second time over a confirmed revocation, and the grantee took the cash")
    assert taken == "ABORTED NO_MANDATE", taken
    return "the revocation stands"


run(scenario)
