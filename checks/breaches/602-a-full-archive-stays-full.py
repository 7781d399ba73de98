#!/usr/bin/env python3
"""docs/runbook.md: "A full store is pruned by itself". The archive fills while a member is down, which is sent a little all the time, and whose keys
are rotated. It comes back, and every member takes backups. It showed in most runs, also without the rotation. It needs root, for a small tmpfs.
This case is fixed."""
from harness import *
import contextlib

SETTINGS = "backup_interval_ms = 1000\n[retention]\nsegment_bytes = 131072\nlocal_bytes = 524288\nbacklog_bytes = 3145728\narchive_ms = 3000\n"
SEQUENCERS = ["sequencer-%d" % n for n in range(3)]


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, SETTINGS)
    archive = c.dir + "/objects/archive"
    os.rename(archive, c.root + "/labelled"), os.mkdir(archive)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=6m", "tmpfs", archive], check=True)
    said = lambda words: any(words in str(c.health(node)) for node in SEQUENCERS)

    def pay():
        link, legs = c.connect("central-bank"), [leg("central-bank", "bank-a", 1, kind="KIND_ISSUE", memo="x" * 4000)] * 4
        c.send(link, "central-bank", "submit", dict(submitter="central-bank", trade_id=os.urandom(8).hex(), legs=legs, wait=True, expires_at=int(time.time() + 3) * 10**6))
        return outcome(json.load(link.getresponse()))

    def allege():
        while not time.sleep(0.1):
            with contextlib.suppress(OSError, ValueError, http.client.HTTPException):
                legs, by = [leg("bank-a", "bank-b", 1, memo="y" * 3000)], int(time.time() + 5) * 10**6
                c.call("bank-a", "instruct", party="bank-a", coordinator="bank-b", trade_id=os.urandom(8).hex(), legs=legs, settle_by=by)

    try:
        shutil.copytree(c.root + "/labelled", archive, dirs_exist_ok=True), c.up(), c.grant("bank-a", "central-bank", "EUR"), c.kill("bank-b")
        threading.Thread(target=allege, daemon=True).start()
        c.cli("govern", "rotate-keys", "bank-b")
        assert until(lambda: pay() and said("the object store to take old segments"), 200), "the backlog never filled"
        c.up("bank-b")
        commits = [time.time()]
        until(lambda: pay() == "COMMITTED" and commits.append(time.time()) or len(commits) > 150 or time.time() > commits[-1] + 30, 200)
        if time.time() > commits[-1] + 30:
            sizes = subprocess.run("du -sk *", shell=True, cwd=archive, capture_output=True, text=True).stdout
            raise Broken("%d trades committed, and then none for 30 s, with every member up. The archive's KiB are %s" % (len(commits) - 1, " ".join(sizes.split())))
    finally:
        c.kill(*list(c.processes)), subprocess.run(["umount", "-l", archive])
    return "trades went on once the member was back"


run(scenario)
