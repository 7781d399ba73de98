#!/usr/bin/env python3
"""SECURITY.md: nothing leaves a party that has not agreed to it. bank-a revokes a mandate, and is told that this is done. The sequencers
then come back on disks from before that, and governance resumes the log. The mandate counts again, and its grantee takes bank-a's cash
before bank-a can repeat the revocation. Retired keys and removed governors come back in the same way.
With CONTROL=1 the revocation comes before the copies are made.
This case is fixed."""
from harness import *

SEQUENCERS = ["sequencer-%d" % n for n in range(3)]


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "mallory": 1})
    data = lambda node: "%s/nodes/%s/data" % (c.dir, node)
    take = lambda id: outcome(c.submit("mallory", id, leg("bank-a", "mallory", 400)))

    def all_ready():
        c.start(*[node for node in c.nodes if c.processes[node].poll() is not None])  # As `harbourline run` does.
        return all(c.health(node)["ready"] for node in c.nodes)

    def revoke():
        c.cli("mandate", "revoke", "mallory", "EUR", "--as", "bank-a")
        assert take("too-late") != "COMMITTED"

    c.up()
    c.fund("bank-a", 1000)
    c.grant("bank-a", "mallory", "EUR")
    assert take("allowed") == "COMMITTED"
    if os.environ.get("CONTROL") == "1":
        revoke()
    time.sleep(1)
    c.send_signal(signal.SIGSTOP, *SEQUENCERS)
    time.sleep(0.2)
    for node in SEQUENCERS:
        shutil.copytree(data(node), data(node) + "-old")
    c.send_signal(signal.SIGCONT, *SEQUENCERS)
    time.sleep(3)
    if os.environ.get("CONTROL") != "1":
        revoke()
    time.sleep(2)

    c.kill(*SEQUENCERS)
    c.wipe(*SEQUENCERS)
    for node in SEQUENCERS:
        os.rename(data(node) + "-old", data(node))
    c.start(*SEQUENCERS)
    assert until(lambda: all("LOG_LOST" in c.health(node).get("alarms", ()) for node in SEQUENCERS), 30), "the old disks were not noticed"
    after = re.search(r"after offset (\d+)", c.cli("govern", "resume-log", check=False)).group(1)
    c.cli("govern", "resume-log", "--lost-after", after)
    assert until(all_ready, 60), "the ledger did not go on"
    if take("after-all") == "COMMITTED":
        raise Broken("bank-a had revoked mallory's mandate, and after resume-log mallory took 400 EUR under it")
    return "the mandate stays revoked"


run(scenario)
