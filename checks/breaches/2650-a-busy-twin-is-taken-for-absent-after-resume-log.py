#!/usr/bin/env python3
"""After `resume-log`, a member loses all of its mandates and open instructions, although both twins run and have all their copies.

Promise (docs/operate/recovery.md, The way on): up to the offset that is named, "the log is just what members were told", and
"Each node keeps its own copies, and makes them again before it votes or answers. [...] If a twin stays away for 20 s, or has lost
its copies, the member logs `CONSENT_WITHDRAWN`, revokes all of its parties' mandates, and cancels their open instructions."

What happens: a has given b a mandate and instructed a payment, long before the loss. While one of a's replicas is down, a revokes
the mandates of 15,000 other grantees, in two calls. The sequencers then come back on disks from before those calls. Both replicas
are running when governance resumes the log, each with its own disk, and the object store was never away. 20 s later a's member
logs CONSENT_WITHDRAWN. b's mandate is gone, and the instruction is cancelled, so its id is used up for ever. a asked for neither.

Cause: `Repetitions::repeat` in crates/participant/src/core/recovery/retractions.rs makes one grantee's revocation again for each
round trip through the log, although one change holds 10,000, and the replica gives its account only after the last. Its twin has
nothing to repeat, gives its own at once, and `Accounting::gives_up` in lost_history.rs counts TWINS_PATIENCE from there, although
it is reading the other's repetitions all the while.

CONTROL=1 has both replicas up during the revocations.
"""
from harness import *

SEQUENCERS = [f"sequencer-{n}" for n in range(4)]
GRANTEES = [f"client-{n}" for n in range(15000)]
HALVES = GRANTEES[:7500], GRANTEES[7500:]


def copy_disks(c):
    time.sleep(1)
    c.send_signal(signal.SIGSTOP, *SEQUENCERS)
    time.sleep(0.2)
    for node in SEQUENCERS:
        shutil.copytree(f"{c.dir}/nodes/{node}/data", f"{c.root}/{node}")
    c.send_signal(signal.SIGCONT, *SEQUENCERS)
    time.sleep(2)


def resume_from_copies(c):
    def all_ready():
        c.start(*[node for node in c.nodes if c.processes[node].poll() is not None])  # As `harbourline run` does.
        return all(c.health(node)["ready"] for node in c.nodes)

    time.sleep(2)
    c.kill(*SEQUENCERS)
    c.wipe(*SEQUENCERS)
    for node in SEQUENCERS:
        os.rename(f"{c.root}/{node}", f"{c.dir}/nodes/{node}/data")
    c.start(*[node for node in c.nodes if node not in c.processes])
    assert until(lambda: all("LOG_LOST" in c.health(node).get("alarms", ()) for node in SEQUENCERS), 60), "the old disks were not noticed"
    after = re.search(r"after offset (\d+)", c.cli("govern", "resume-log", check=False)).group(1)
    c.cli("govern", "resume-log", "--lost-after", after)
    assert until(all_ready, 400), "the ledger did not go on"
    return int(after)


def scenario():
    c = Cluster({"central-bank": 1, "a": 2, "b": 1}, sequencers=4)
    c.up()
    with open(c.root + "/parties.csv", "w") as file:
        file.write("name,host\n" + "".join(name + ",b\n" for name in GRANTEES))
    c.cli("govern", "add-parties", c.root + "/parties.csv")
    for half in HALVES:
        grants = [{"grantee": name, "instruments": ["EUR"], "limit": 100, "expires_at": FAR} for name in half]
        assert "offset" in c.call("a", "set-mandates", grantor="a", grant=grants)
    c.grant("a", "b", "EUR")
    key = {"party": "a", "coordinator": "b", "trade_id": "payment"}
    instructed = c.call("a", "instruct", legs=[leg("a", "b", 700)], settle_by=FAR, **key)
    assert outcome(instructed) == "PENDING"
    copy_disks(c)

    if not os.environ.get("CONTROL"):
        c.kill("a-1", number=signal.SIGTERM)
    for half in HALVES:
        revoked = c.call("a", "set-mandates", grantor="a", revoke=[{"grantee": name} for name in half])
    assert int(instructed["offset"]) < resume_from_copies(c) < int(revoked["offset"]), "the archive had the revocations"

    grantees = [it["grantee"] for it in c.call("a", "mandates", grantor="a")["mandates"]]
    state = c.call("a", "instruction", **key)["state"]
    if grantees != ["b"] or state == "STATE_CANCELLED":
        facts = len(grantees), state, "CONSENT_WITHDRAWN" in c.log("a") + c.log("a-1")
        raise Broken("a has %d mandates where it had left one, and the instruction that it never cancelled is %s; CONSENT_WITHDRAWN: %s" % facts)  # noqa: UP031
    return "the revocations were made again, and the other mandate and the instruction stand"


run(scenario)
