#!/usr/bin/env python3
"""recovery.md, What happens by itself: a participant whose disk is full prunes history with its reserve, and tries again every second (N170).
"A node whose disk fills up drops those states."

The log is resumed, and a participant goes back to a backup and serves again. Any time later, in the same process, its disk fills. It then
stays down for good, although nearly all of its disk is history whose period is over. Only a restart cures it.

Cause: the fix of 3643. `open_store` in crates/participant-node/src/recovery.rs drops `data/earlier` only if `findings.abandoned` is empty,
and that is never cleared. The hard links then keep every table that `reserve::make_room` removes.

It mounts a tmpfs of 32 MB, so it needs root. CONTROL=1 leaves out the loss of the log."""
from harness import *

NODE, SEQUENCERS, HISTORY = "central-bank", [f"sequencer-{n}" for n in range(3)], 30


def resume(c):
    c.kill(*SEQUENCERS)
    c.wipe(*SEQUENCERS)
    c.start(*SEQUENCERS)
    assert until(lambda: all("LOG_LOST" in c.health(it).get("alarms", ()) for it in SEQUENCERS), 60)
    lost_after = json.loads(c.cli("govern", "resume-log", "--json", check=False))["lost_after"]
    c.cli("govern", "resume-log", "--lost-after", str(lost_after))
    assert until(lambda: "LOG_ABANDONED" in c.log(NODE) and c.health(NODE)["ready"], 40)


def scenario():
    c = Cluster({NODE: 1}, f"history_seconds = {HISTORY}\n[retention]\nsegment_ms = 2000")
    data = f"{c.dir}/nodes/{NODE}/data"
    os.makedirs(data, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m,mode=700", "tmpfs", data], check=True)

    def is_full():
        return "its disk" in (c.health(NODE)["waiting_for"] or "")

    def megabytes(folder):
        return int(subprocess.run(["du", "-sm", data + folder], capture_output=True, text=True, check=False).stdout.split()[0])

    try:
        c.up()
        c.traffic(5, legs=1, pause=0.2)
        if not os.environ.get("CONTROL"):
            resume(c)
            shutil.rmtree(data + "/abandoned")
        for n in range(3000):
            if is_full():
                break
            link = c.connect(NODE)
            legs = [leg(NODE, NODE, 1, kind="KIND_ISSUE", memo=os.urandom(2000).hex()) for _ in range(32)]
            c.send(link, NODE, "submit", {"submitter": NODE, "trade_id": f"t{n}", "legs": legs, "wait": True})
            link.getresponse().read()
            link.close()
        else:
            raise AssertionError("the disk did not fill")
        time.sleep(HISTORY + 5)
        one = leg(NODE, NODE, 1, kind="KIND_ISSUE")
        if not c.becomes_ready(NODE, 25) or outcome(c.submit(NODE, "after", one)) != "COMMITTED":
            what = f"its store has {megabytes('/store')} MB of the disk's {megabytes('')}, and it waits for {c.health(NODE)['waiting_for']}"
            c.kill(NODE)
            c.start(NODE)
            raise Broken(f"a minute after the disk filled, {what}. Ready after a restart: {c.becomes_ready(NODE, 20)}")
        return f"the node trades again, and has {megabytes('')} MB"
    finally:
        c.kill(*list(c.processes))
        subprocess.run(["umount", data], check=False)


run(scenario)
