#!/usr/bin/env python3
"""docs/instructions.md: OVERLOADED_UNTIL_DEADLINE is said only under overload, which counts for at most 16 s after it has ended.
The object store is away until calls are refused, and comes back. Each member goes on getting a few instructions that are too late.
Then the sequencers' disks fill now and then. Over 20 s after the last call was stopped, trades are still told of an overload.
Without root, or with ROOM=1, no disk fills. The bug shows all the same. As controls,
with CALM=1 the store is never away, and with CONTROL=1 no instruction is late."""
from harness import *

SETTINGS = "[retention]\nsegment_bytes = 65536\nlocal_bytes = 131072\nbacklog_bytes = 1048576"
SEQUENCERS, MEMBERS = ["sequencer-%d" % n for n in range(3)], ["central-bank", "bank-a", "bank-b", "bank-c"]
LAPSED_S = 20


def stops(c, node):
    link = http.client.HTTPConnection(c.setting("nodes/%s/node.toml" % node, "health"), timeout=10)
    link.request("GET", "/metrics")
    return sum(map(float, re.findall(r'(?m)^harbourline_admission_stops_total\{code="OVERLOADED"} (\S+)', link.getresponse().read().decode())))


def ask(c, member, path, **body):
    link = c.connect(member)
    c.send(link, member, path, dict(body, trade_id="t%x" % random.getrandbits(64)))
    return json.dumps(json.load(link.getresponse()))


def overload(c):
    legs = [leg("central-bank", "central-bank", 1, kind="KIND_ISSUE", memo="x" * 4000)] * 8
    is_refused = lambda: '"OVERLOADED"' in ask(c, "central-bank", "submit", submitter="central-bank", legs=legs)
    os.rename(c.dir + "/objects", c.dir + "/away"), open(c.dir + "/objects", "w").close()
    assert until(lambda: any(is_refused() for _ in range(3)), 25), "no call was refused"
    time.sleep(2), os.remove(c.dir + "/objects"), os.rename(c.dir + "/away", c.dir + "/objects")
    assert until(lambda: not is_refused(), 20), "calls were still refused with the store back"


def watch(c, disks):
    over, told = threading.Event(), []

    def trade(member):
        legs = [leg(member, "central-bank", 1)]
        while not over.wait(0.2):
            late = int((time.time() - 1) * 1e6)
            if not os.environ.get("CONTROL"):
                ask(c, member, "instruct", party=member, coordinator="central-bank", legs=legs, settle_by=late)
            if "OVERLOADED_UNTIL" in ask(c, member, "submit", submitter=member, legs=legs, wait=True, expires_at=late + 990_000):
                told.append(late / 1e6 + 0.99)

    def leave(free):
        for disk in disks:
            subprocess.run(["mount", "-o", "remount,size=%d" % (shutil.disk_usage(disk).used + free), disk], check=True)

    threads = [threading.Thread(target=trade, args=(member,), daemon=True) for member in MEMBERS[1:] for _ in range(2)]
    [thread.start() for thread in threads]
    os.environ.get("CALM") or overload(c)
    stopped, calm_since, end = None, time.time(), time.time() + LAPSED_S + 8
    while time.time() < end:
        if time.time() > end - 12 and disks:
            leave(random.choice([0, 4096, 20_000])), time.sleep(0.4), leave(2**28)
        time.sleep(1)
        if stopped != (stopped := [stops(c, member) for member in MEMBERS]):
            calm_since = time.time()
    over.set(), [thread.join() for thread in threads]
    assert time.time() > calm_since + LAPSED_S + 1, "calls went on being stopped"
    if wrong := [at - calm_since for at in told if at > calm_since + LAPSED_S]:
        raise Broken("%d late trades were told OVERLOADED_UNTIL_DEADLINE %.0f to %.0f s after the last call was held or refused"
                     % (len(wrong), min(wrong), max(wrong)))
    return "%d trades were told of an overload, and none once it had lapsed" % len(told)


def scenario():
    c = Cluster(dict.fromkeys(MEMBERS, 1), SETTINGS)
    fills = os.geteuid() == 0 and not os.environ.get("ROOM")
    disks = ["%s/nodes/%s/data" % (c.dir, node) for node in SEQUENCERS if fills]
    try:
        for disk in disks:
            shutil.copytree(disk, disk + "-founded")
            subprocess.run(["mount", "-t", "tmpfs", "none", disk], check=True)
            shutil.copytree(disk + "-founded", disk, dirs_exist_ok=True)
        c.up()
        for member in MEMBERS[1:]:
            c.fund(member, 10**6), c.grant("central-bank", member, "EUR")
        return watch(c, disks)
    finally:
        c.kill(*list(c.processes))
        for disk in disks:
            subprocess.run(["umount", "--lazy", disk])


run(scenario)
