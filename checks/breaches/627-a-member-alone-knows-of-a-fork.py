#!/usr/bin/env python3
"""After the way on, every member serves again. Here old disks go on unnoticed beside a copy of the object store, with a slow clock, and only
bank-a reads that branch. The real disks and their store come back, and `resume-log` must name where the branches parted. bank-a must then
restore a backup that both branches have, as the log has been pruned. It needs a C compiler.
With ONLY_LOST=1 the store has only its backups of the lost branch, and it must wait. This case is fixed."""
from harness import *

SETTINGS = "backup_interval_ms = 200\n[retention]\nsegment_bytes = 1048576\nlocal_bytes = 2097152\narchive_ms = 2000"
SEQUENCERS = ["sequencer-%d" % n for n in range(3)]
MEDIATORS = ["mediator-0", "mediator-1"]  # A cold start waits for them, so they go back too.
ONLY_LOST = os.environ.get("ONLY_LOST") == "1"
CLOCK = r"""
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *time) {
    int failed = syscall(SYS_clock_gettime, id, time);
    if (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE) time->tv_sec -= 1000;
    return failed;
}"""


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1}, SETTINGS)
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", c.root + "/clock.so", "-"], input=CLOCK.encode(), check=True)
    folders = ["%s/nodes/%s/data" % (c.dir, node) for node in SEQUENCERS + MEDIATORS] + [c.dir + "/objects"]
    pruned = lambda: max(map(int, filter(str.isdigit, os.listdir(p))), default=0) if os.path.isdir(p := c.dir + "/objects/archive/pruned") else 0
    is_kept = lambda: os.path.isdir(p := c.dir + "/objects/archive/kept") and os.listdir(p)

    def swap(away, back):
        for folder in folders:
            os.rename(folder, folder + away), os.rename(folder + back, folder)

    c.up()
    c.fund("bank-a", 1000)
    funded_at = c.health("bank-a")["offset"]
    c.traffic(90, pause=0.05, stop=lambda: pruned() > funded_at + 5 * 10**6 and not is_kept())
    assert pruned() > funded_at, "the archive was never pruned"
    c.kill("bank-a")
    time.sleep(2)
    others = [node for node in c.nodes if node != "bank-a"]
    c.send_signal(signal.SIGSTOP, *others)
    for folder in folders:
        shutil.copytree(folder, folder + "-old")
    c.send_signal(signal.SIGCONT, *others)
    copied_at, granted = time.time(), []
    time.sleep(25)
    c.kill(*others)

    swap("-real", "-old")
    for limit in 7, 8:  # After a second start, only its epochs say where the branch began.
        os.environ["LD_PRELOAD"] = c.root + "/clock.so"
        c.start(SEQUENCERS[0])
        os.environ.pop("LD_PRELOAD")
        c.up(*SEQUENCERS[1:], *MEDIATORS, "bank-a")
        granted.append(c.grant("bank-a", "central-bank", "EUR", limit=limit))
        assert until(lambda: c.health("bank-a")["backed_up"] >= granted[-1], 10)
        c.kill(*SEQUENCERS, *MEDIATORS, "bank-a")
    assert granted[-1] < (copied_at + 24) * 10**6, "the branches share no offsets"

    swap("-old", "-real")
    member = re.search(r"^member = (\d+)", open(c.dir + "/nodes/bank-a/node.toml").read(), re.M).group(1)
    own, lost = ("%s/%s/backups/member-%s/replica-0" % (c.dir, store, member) for store in ("objects", "objects-old"))
    shared = [name for name in os.listdir(own) if name.endswith(".backup")]
    shutil.copytree(lost, own, dirs_exist_ok=True)
    for name in shared if ONLY_LOST else []:
        os.remove(own + "/" + name)
    c.start(*c.nodes)
    asked = lambda: re.search(r"after offset (\d+)", c.cli("govern", "resume-log", check=False))
    assert until(asked, 40), "the sequencers offer no way on"
    lost_after = asked().group(1)
    if int(lost_after) < funded_at:
        raise Broken("the order names an offset from long before the branches parted")
    c.cli("govern", "resume-log", "--lost-after", lost_after)
    assert all(c.becomes_ready(node, 30) for node in SEQUENCERS)

    def serves():
        c.start(*[node for node in c.nodes if c.processes[node].poll() is not None])  # As `harbourline run` does.
        return c.health("bank-a")["ready"]

    is_back = until(serves, 30)
    if any(int(offset) >= granted[0] for offset in re.findall(r"restored a backup.*?offset\D+(\d{10,})", c.log("bank-a"))):
        raise Broken("a backup of the lost branch was restored")
    if ONLY_LOST and not is_back:
        return "bank-a waits for " + c.health("bank-a")["waiting_for"]
    if not is_back:
        raise Broken("30 s after the log was resumed, bank-a waits for " + c.health("bank-a")["waiting_for"])
    if c.balance("bank-a") != 1000:
        raise Broken("bank-a holds %d of its 1000" % c.balance("bank-a"))
    return "bank-a serves again, with all that both branches have"


run(scenario)
