#!/usr/bin/env python3
"""docs/operate/recovery.md: a participant that had read lost history "restores an earlier backup. For this, each replica always keeps an *anchor*,
which is a backup from before the archive's end." U3: "Data that was confirmed as saved, or that cannot be replaced, is never lost."

bank-a starts on an old copy of its disk while the archive is behind, catches up, and is ready. Nobody is robbed, and no key is rotated. It then deletes
its anchor, on whose word the archive has been pruned. When the sequencers lose their disks and the log is resumed, the other members come back,
and bank-a never does, although no object was damaged. Its holdings from long before the resumption are out of reach for good.

The cause: `own_backups` (backup/src/keeper.rs) leaves out every backup that is later than the disk's own last one. So those are neither inherited
nor pinned, the node takes an outdated one for its anchor, and `retention::tidy` deletes the true one.
With CONTROL=1 bank-a restarts on its own disk."""
from harness import *

SETTINGS = "backup_interval_ms = 200\n[retention]\nsegment_ms = 1000\narchive_ms = 1000"
SEQUENCERS = [f"sequencer-{n}" for n in range(4)]


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1}, SETTINGS, sequencers=4)
    data, archive = c.dir + "/nodes/bank-a/data", c.dir + "/objects/archive"
    catalogs = lambda: {name for name in os.listdir(c.dir + "/objects/backups/member-3/replica-0") if name.endswith(".backup")}

    def pay_for(seconds, legs=1, memo=lambda: ""):
        end, paid = time.time() + seconds, 0
        while time.time() < end:
            issues = [leg("central-bank", "bank-a", 1, kind="KIND_ISSUE", memo=memo()) for _ in range(legs)]
            paid += legs * (outcome(c.submit("central-bank", f"p-{random.getrandbits(64):x}", *issues)) == "COMMITTED")
            time.sleep(0.05)
        return paid

    c.up()
    c.fund("bank-a", 1000)
    time.sleep(2)
    c.kill("bank-a", number=signal.SIGTERM)
    shutil.copytree(data, data + ".old")
    c.up("bank-a")
    archived = 1000 + pay_for(8)
    pay_for(4)
    assert os.listdir(archive + "/pruned"), "the log was not pruned"

    os.rename(archive, archive + "-away")  # The archive's share is away, and that of the backups is not.
    c.kill("bank-a")
    earlier = catalogs()
    if os.environ.get("CONTROL") != "1":
        c.wipe("bank-a"), os.rename(data + ".old", data)
    c.up("bank-a")
    end = time.time() + 35
    while time.time() < end and len(earlier & catalogs()) > 2:  # Until it has tidied its earlier backups away.
        pay_for(2, legs=8, memo=lambda: os.urandom(2000).hex())
    kept = len(earlier & catalogs())

    c.kill(*SEQUENCERS)
    c.wipe(*SEQUENCERS)
    shutil.rmtree(archive, ignore_errors=True)
    os.rename(archive + "-away", archive)
    c.start(*SEQUENCERS)
    assert until(lambda: all("LOG_LOST" in c.health(node).get("alarms", {}) for node in SEQUENCERS), 30), "they did not halt"
    offer = c.cli("govern", "resume-log", check=False)
    c.cli("govern", "resume-log", "--lost-after", re.search(r"after offset (\d+)", offer).group(1))

    def is_back(node):
        c.start(*[node for node in c.nodes if c.processes[node].poll() is not None])
        time.sleep(0.3)
        return c.health(node)["ready"] and "LOG_ABANDONED" in c.log(node)

    assert until(lambda: is_back("central-bank"), 40), c.health("central-bank")
    if not until(lambda: is_back("bank-a"), 30):
        reasons = [time.sleep(0.1) or str(c.health("bank-a").get("waiting_for")) for _ in range(20)]
        raise Broken(f"bank-a had kept {kept} of its {len(earlier)} earlier backups. Long after the cash issuer is back, it waits for {max(reasons, key=len)}")
    if (held := c.balance("bank-a")) < archived:
        raise Broken(f"bank-a holds {held} EUR, of {archived} that it had been paid well before the archive's end")
    return "bank-a came back with all that the archive had"


run(scenario)
