#!/usr/bin/env python3
"""docs/operate/recovery.md, "The way on": "Put a lost disk back if you can [...] these steps give up only what no disk has." L8: "A confirmed
commit survives while any disk still has it, also when most sequencers come back with old disks."

One sequencer of three is down. A payment is COMMITTED, and every node dies a moment later. The other two sequencers come back on copies that lack
that moment, and halt, since the object store is away. The operator puts one real disk back, and then brings the store and the members up.
Nothing had been ordered meanwhile. Yet the log goes on from the old disks, the real one is overwritten, and the same cash is paid a second time.

The cause: the old disks had held an election, so theirs was the greatest log. The commit was newer than the real disk's mark, so the other two
outvoted that disk. A cold start now goes on from the latest stamp (sequencer/src/consensus/rollback/cold_start.rs).

It holds if the payment survives, by itself or through `govern resume-log`. With CONTROL=1 the real disk is back before the first start."""
from harness import *

COUNT = 3
SEQUENCERS = [f"sequencer-{n}" for n in range(COUNT)]


def attempt():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1, "bank-c": 1}, "backup_interval_ms = 2000", sequencers=COUNT)
    data = lambda node: f"{c.dir}/nodes/{node}/data"
    c.up()
    c.fund("bank-a", 1000)
    c.grant("bank-b", "bank-a", "EUR"), c.grant("bank-c", "bank-a", "EUR")
    *holders, absent = SEQUENCERS
    c.kill(absent)
    time.sleep(4)
    link = c.connect("bank-a")

    c.send_signal(signal.SIGSTOP, *holders)  # A snapshot of each volume.
    for node in holders:
        shutil.copytree(data(node), data(node) + ".old", ignore=shutil.ignore_patterns("reserve*"))
    c.send_signal(signal.SIGCONT, *holders)
    c.send(link, "bank-a", "submit", {"submitter": "bank-a", "trade_id": "t1", "legs": [leg("bank-a", "bank-b", 1000)], "wait": True})
    answer = json.load(link.getresponse())
    c.kill(*holders, *[node for node in c.processes if node not in holders])
    assert outcome(answer) == "COMMITTED", answer

    def put_back():
        shutil.rmtree(data(holders[0]))
        os.rename(data(holders[0]) + ".real", data(holders[0]))

    for node in holders:
        os.rename(data(node), data(node) + ".real")
        os.rename(data(node) + ".old", data(node))
    os.rename(c.dir + "/objects", c.dir + "/objects-away")
    if os.environ.get("CONTROL") == "1":
        put_back()
        c.start(*SEQUENCERS)
    else:
        c.start(*SEQUENCERS)
        time.sleep(4)
        assert not any(c.health(node)["ready"] for node in SEQUENCERS), "the old disks went on with no witness"
        c.kill(holders[0])  # Step 1.
        put_back()
        c.start(holders[0])
    time.sleep(4)
    shutil.rmtree(c.dir + "/objects", ignore_errors=True)
    os.rename(c.dir + "/objects-away", c.dir + "/objects")  # Step 2.
    members = [node for node in c.nodes if node not in SEQUENCERS]
    c.start(*members)

    is_halted = lambda: any("LOG_LOST" in c.health(node).get("alarms", {}) for node in SEQUENCERS)

    def all_ready():
        c.start(*[node for node in members if c.processes[node].poll() is not None])
        time.sleep(0.3)
        return all(c.health(node)["ready"] for node in members)

    assert until(lambda: is_halted() or all_ready(), 30), {node: c.health(node)["waiting_for"] for node in c.nodes}
    if is_halted():  # Steps 3 to 5.
        offer = c.cli("govern", "resume-log", check=False)
        c.cli("govern", "resume-log", "--lost-after", re.search(r"after offset (\d+)", offer).group(1))
        assert until(all_ready, 40), {node: c.health(node)["waiting_for"] for node in c.nodes}
    first, held = c.shows("bank-a", "bank-a", "t1"), c.balance("bank-a")
    second = outcome(c.submit("bank-a", "t2", leg("bank-a", "bank-c", 1000)))
    if second == "COMMITTED" or c.shows("bank-a", "bank-a", "t1") != "COMMITTED":
        raise Broken("t1 paid bank-a's only 1000 EUR, was COMMITTED, and was on the disk that was put back while the log was halted. "
                     f"Now it is {first}, bank-a held {held} again, and paying that to bank-c is {second}")
    c.close()


def scenario():
    for _ in range(3):  # A mark or a note may be written just before the nodes die.
        attempt()
    return "t1 survived three times"


run(scenario)
