#!/usr/bin/env python3
"""docs/operate/governance.md: a command keeps each change in `governance/changes/`, from which a lost log gets it back. recovery.md, The
way on: `resume-log --lost-after` makes those again first, and the log goes on. (N148, N181, L10, G15)

Governance adds 200,000 instruments from a file while the object store is away, and then the sequencers' disks are lost. `govern
resume-log` names an offset. But with `--lost-after` it fails every time with NOT_READY, and says that no sequencer answers, although
all four run and have just answered. The ledger stays halted.

Cause: `Replicas::ask` in crates/cluster/src/governance/orders.rs puts all the lost changes in one `Request::Replay`. A replica hangs
up on a frame of over MAX_REQUEST_BYTES (4 MiB, crates/stream/src/wire.rs), which the command takes for silence.

With CONTROL=1 the file has 2,000 instruments."""
from harness import *

ROWS = 2_000 if os.environ.get("CONTROL") == "1" else 200_000
SEQUENCERS = [f"sequencer-{n}" for n in range(4)]


def scenario():
    c = Cluster({"central-bank": 1}, object_server=True, sequencers=4)
    issue = lambda what: outcome(c.submit("central-bank", f"t-{random.getrandbits(64):x}", leg("central-bank", "central-bank", 1, what, kind="KIND_ISSUE")))
    c.up()
    assert issue("EUR") == "COMMITTED"
    c.cli("govern", "set-timeout", "3s")
    assert until(lambda: os.path.isdir(c.dir + "/nodes/objects-0/data/ledger/archive/ends"), 30)
    time.sleep(2)
    c.keep_no_changes()
    c.kill("objects-0")
    with open(c.root + "/securities.csv", "w") as file:
        file.write("name,kind,issuer\n" + "".join(f"BOND-SERIES-{n:07d},bond,central-bank\n" for n in range(ROWS)))
    c.cli("govern", "add-instruments", c.root + "/securities.csv")
    c.kill(*SEQUENCERS)
    c.wipe(*SEQUENCERS)
    c.up("objects-0")
    c.start(*SEQUENCERS)
    assert until(lambda: all("LOG_LOST" in c.health(node).get("alarms", {}) for node in SEQUENCERS), 60)
    named = re.search(r"after offset (\d+)", c.cli("govern", "resume-log", check=False))
    assert named, "resume-log named no offset"
    for _ in range(2):
        said = c.cli("govern", "resume-log", "--lost-after", named.group(1), check=False)
        if "error[" not in said:
            break
    else:
        folder = c.dir + "/governance/changes/"
        size = sum(os.path.getsize(folder + name) for name in os.listdir(folder)) / 2e6
        raise Broken(f"with {size:.1f} MB of changes to make again, the log cannot be resumed: {said.splitlines()[0]}")
    if not until(lambda: c.health("central-bank")["ready"] and issue(f"BOND-SERIES-{int(ROWS - 1):07d}") == "COMMITTED", 90):
        raise Broken("the log was resumed without the instruments: {}".format(c.health("central-bank")))
    return "the log was resumed, and has the instruments again"


run(scenario)
