#!/usr/bin/env python3
"""A member goes on trading but takes no backups, so the archive fills its disk. The member then takes one, which lies beyond the archive's end,
so its envelopes must be copied before their segments go. Every segment has some, and there is no room for a copy. The ledger refuses every trade for ever.

It needs root, for a small tmpfs. Retention is small only to save time."""
from harness import *

SETTINGS = ("backup_interval_ms = 500\n[retention]\nsegment_bytes = 262144\nlocal_bytes = 524288\n"
            "backlog_bytes = 2097152\narchive_ms = 1000")


def try_trade(c):
    own = leg("central-bank", "central-bank", 1, kind="KIND_ISSUE", memo="x" * 4000)
    link, legs = c.connect("central-bank"), [own] * 8 + [leg("central-bank", "bank-a", 1, kind="KIND_ISSUE")]
    c.send(link, "central-bank", "submit", dict(submitter="central-bank", trade_id="t-%x" % random.getrandbits(64), legs=legs, wait=True))
    return outcome(json.load(link.getresponse()))


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1}, SETTINGS)
    archive = c.dir + "/objects/archive"
    os.rename(archive, c.root + "/labelled")
    os.mkdir(archive)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", archive], check=True)
    try:
        shutil.copytree(c.root + "/labelled", archive, dirs_exist_ok=True)
        return fill_and_recover(c, archive)
    finally:
        c.kill(*list(c.processes))
        subprocess.run(["umount", "-l", archive])


def fill_and_recover(c, archive):
    path = c.dir + "/nodes/bank-a/node.toml"
    usual = open(path).read()
    assert "interval_ms = 500" in usual
    open(path, "w").write(usual.replace("interval_ms = 500", "interval_ms = 3600000"))
    c.up()
    c.grant("bank-a", "central-bank", "EUR")
    refused = 0
    for _ in range(1500):
        refused = refused + 1 if "OVERLOADED" in try_trade(c) else 0
        time.sleep(0.2 if refused else 0.02)
        if refused == 15:
            break
    assert refused == 15, "the archive never filled"
    with open(archive + "/some.log", "ab", buffering=0) as log:  # A failed upload gives its blocks back.
        for _ in range(300):
            try:
                log.write(b"x" * 65536)
            except OSError:
                time.sleep(0.01)
    c.kill("bank-a")
    open(path, "w").write(usual)
    back_at = time.time()
    c.up("bank-a")
    assert until(lambda: c.health("bank-a")["backed_up"] > 0, 20)
    if not until(lambda: try_trade(c) == "COMMITTED", 40):
        raise Broken("40 s after every member had backed up, trades get " + try_trade(c))
    return "trades commit again %.0f s after the member was restarted" % (time.time() - back_at)


run(scenario)
