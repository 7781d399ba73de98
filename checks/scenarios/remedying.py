"""Scenarios that follow the runbook: each brings a halt about, reads what the operator is shown, and takes the remedy as it is written."""
from support import *

TIGHT = SMALL + "backlog_bytes = 1048576\n"
NEVER_SYNCS = r"""
#include <pthread.h>
#include <string.h>
#include <unistd.h>
int pthread_setname_np(pthread_t thread, const char *name) {
    while (!strcmp(name, "backups")) pause();
    return 0;
}"""


def funded(settings="", **options):
    c, cash, a, b = bank(settings, **options)
    c.paid, c.funded_at = 0, issue(cash, "bank-a", 1000)
    return c, cash, a


def waits_for(c, nodes, words, seconds=30):
    said = lambda: [c.health(node)["waiting_for"] or "" for node in nodes]
    must(until(lambda: any(words in it for it in said()), seconds), "none waits for", repr(words), "but for", said())


def raises(c, nodes, code, seconds=30):
    """Returns the alarm's text."""
    found = []
    is_raised = lambda: found.extend(filter(None, (c.health(node).get("alarms", {}).get(code) for node in nodes))) or found
    must(until(is_raised, seconds), "no", code, {node: c.health(node).get("alarms") for node in nodes})
    return found[0]


def clears(c, code, seconds=40):
    must(until(lambda: not any(code in c.health(node).get("alarms", ()) for node in c.processes), seconds), code, "stays")


def status_says(c, code):
    must(until(lambda: code in c.cli("status", check=False), 20), "status lacks", code, c.cli("status", check=False))


def goes_on(c, after, seconds=60):
    """Every node that runs becomes ready, a payment commits, and none has been lost."""
    must(all_serve(c, seconds), "after", after, unready(c))
    c.grant_again("bank-a", "bank-b")
    a, answers = Party(c, "bank-a"), []
    pays = lambda: answers.append(a.pay(leg("bank-a", "bank-b", 1), retry=True)) or outcome(answers[-1]) == "COMMITTED"
    must(until(pays, 20), "after", after, answers[-1])
    c.paid += 1
    at = int(answers[-1]["offset"])
    must([c.balance(name, at_least=at) for name in ("bank-a", "bank-b")] == [1000 - c.paid, c.paid], "after", after, "the balances are wrong")
    return at


def take_store_away(c):
    os.rename(c.dir + "/objects", c.root + "/real")
    os.mkdir(c.dir + "/objects")


def put_store_back(c):
    shutil.rmtree(c.dir + "/objects")
    os.rename(c.root + "/real", c.dir + "/objects")


def backed_up_and_pruned(c, node, at):
    assert until(lambda: c.health(node)["backed_up"] >= at, 20)
    c.traffic(20, legs=4)


def flood_until_refused(cash):
    legs = [leg("central-bank", "central-bank", 1, kind="KIND_ISSUE", memo="x" * 4000)] * 16
    is_refused = lambda: all("OVERLOADED" in outcome(cash.pay(*legs)) and not time.sleep(0.1) for _ in range(10))
    assert until(is_refused, 120), "the backlog never filled"


def take_the_way_on(c):
    """The commands say when they should be run again."""
    said = []
    must(until(lambda: said.append(c.cli("govern", "resume-log", check=False)) or "after offset" in said[-1], 40), said[-1:])
    after = re.search(r"after offset (\d+)", said[-1])[1]
    say(c.cli("govern", "resume-log", "--lost-after", after))
    return int(after)


@scenario
def a_missing_sequencer_is_made_good():
    """NO_LEADER"""
    c, cash, a = funded()
    c.send_signal(signal.SIGSTOP, *SEQUENCERS[:2])
    waits_for(c, SEQUENCERS[2:], "a majority of replicas to elect a leader"), status_says(c, "NO_LEADER")
    c.send_signal(signal.SIGCONT, *SEQUENCERS[:2]), goes_on(c, "two were frozen")
    c.kill(*SEQUENCERS[:2]), c.start(*SEQUENCERS[:2]), goes_on(c, "two were dead")
    for remedy in "an empty disk", "a move":
        gone = leader(c)
        restarted = next(node for node in SEQUENCERS if node != gone)
        c.kill(gone), c.wipe(gone), c.kill(restarted), c.start(restarted)
        waits_for(c, [restarted], gone), status_says(c, "NO_LEADER")
        if remedy == "a move":
            say(c.cli("govern", "move-sequencer", gone, c.ip + ":9100", "--health-port", "9101"))
        else:
            c.start(gone)
        goes_on(c, remedy)
    return "ordering went on after each remedy"


@scenario
def each_witness_ends_the_wait():
    """NO_LEADER"""
    c, cash, a = funded(SMALL)
    for remedy in "the store", "the participant", "the way on":
        take_store_away(c)
        if remedy == "the way on":
            goes_on(c, "the store went"), time.sleep(5)
        c.kill("bank-b", *SEQUENCERS), c.start(*SEQUENCERS)
        waits_for(c, SEQUENCERS, "the leader to check its log"), waits_for(c, SEQUENCERS, "member-4")
        if remedy == "the participant":
            c.start("bank-b"), goes_on(c, remedy), put_store_back(c), time.sleep(4)
            continue
        put_store_back(c)
        if remedy == "the way on":
            time.sleep(5), waits_for(c, SEQUENCERS, "the leader to check its log"), take_the_way_on(c)
        must(until(lambda: all(c.health(node)["ready"] for node in SEQUENCERS), 40), "after", remedy, unready(c))
        c.start("bank-b"), goes_on(c, remedy), time.sleep(2)
    return "the store, the participants and governance each ended the wait, and nothing was lost"


@scenario
def clocks_confirm_lost_time():
    """NO_LEADER, N1. It needs a C compiler."""
    c, cash, a = funded()
    clocks, sides = Clocks(c), {"sequencers": SEQUENCERS, "members": [node for node in c.nodes if node not in SEQUENCERS]}
    set_clocks = lambda side, hours: [clocks.skew(node, hours * 3600) for node in sides[side]]
    start = lambda *nodes: [clocks.start(node) for node in nodes]

    def goes_on_at(hours, after):
        is_on_time = lambda: abs(c.health("bank-a").get("offset", 0) / 1e6 - time.time() - hours * 3600) < 5
        must(until(is_on_time, 30), "after", after, "the time is wrong", unready(c)), goes_on(c, after)

    c.kill(*c.nodes), set_clocks("sequencers", 3), set_clocks("members", 3), start(*SEQUENCERS)
    waits_for(c, SEQUENCERS, "members to confirm the time"), start("bank-b", *MEDIATORS)
    must(until(lambda: all(c.health(node)["ready"] for node in SEQUENCERS), 30), "with one participant up", unready(c))
    start("central-bank", "bank-a"), goes_on_at(3, "an outage")
    for wrong, hours in ("members", 6), ("sequencers", 6):
        c.kill(*SEQUENCERS), set_clocks("sequencers", hours if wrong == "members" else 720), start(*SEQUENCERS)
        waits_for(c, SEQUENCERS, "clocks to be set"), set_clocks(wrong, hours), goes_on_at(hours, "setting the %s' clocks" % wrong)
    set_clocks("sequencers", 9), time.sleep(5), goes_on_at(6, "a step that the members deny")
    set_clocks("members", 9), goes_on_at(9, "they had set their clocks")
    return "the log went on at the right time whenever the clocks had been set, with no restart"


@scenario
def the_store_comes_back_or_is_given_up():
    """ARCHIVE_FAILING, BACKUP_FAILING, NO_MEDIATOR"""
    c, cash, a = funded(TIGHT)
    for remedy in "the real store", "label-store":
        take_store_away(c), flood_until_refused(cash)
        waits_for(c, SEQUENCERS, "the object store to take old segments")
        must("WRONG_OBJECT_STORE" in raises(c, SEQUENCERS, "ARCHIVE_FAILING") and "WRONG_OBJECT_STORE" in raises(c, ["bank-a"], "BACKUP_FAILING"), "no cause")
        put_store_back(c) if remedy == "the real store" else c.cli("label-store", c.dir + "/nodes/sequencer-0/node.toml")
        at = goes_on(c, remedy)
        clears(c, "ARCHIVE_FAILING"), clears(c, "BACKUP_FAILING"), clears(c, "ARCHIVE_GAP")
    backed_up_and_pruned(c, "bank-a", at), c.kill("bank-a"), c.wipe("bank-a"), c.start("bank-a"), goes_on(c, "a wipe")
    c.kill(*MEDIATORS), raises(c, ["bank-a"], "NO_MEDIATOR"), status_says(c, "NO_MEDIATOR")
    must(c.health("bank-a")["ready"] and "NODE_SILENT" in outcome(a.pay(leg("bank-a", "bank-b", 1))), "without mediators")
    c.start(MEDIATORS[1]), goes_on(c, "a mediator was started")
    return "trades went on with the real store, with a new one, and with one mediator"


@scenario
def a_full_archive_is_given_room():
    """ARCHIVE_FAILING. It needs root, for a small tmpfs."""
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, TIGHT.replace("3000", "3600000"))
    archive = c.dir + "/objects/archive"
    os.rename(archive, c.root + "/labelled"), os.mkdir(archive)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=3m", "tmpfs", archive], check=True)
    try:
        shutil.copytree(c.root + "/labelled", archive, dirs_exist_ok=True), c.up()
        c.fund("bank-a", 1000), c.grant("bank-b", "bank-a", "EUR")
        c.paid = 0
        flood_until_refused(Party(c, "central-bank")), waits_for(c, SEQUENCERS, "the object store to take old segments")
        subprocess.run(["mount", "-o", "remount,size=64m", archive], check=True)
        goes_on(c, "it was given room"), clears(c, "ARCHIVE_FAILING")
    finally:
        c.kill(*list(c.processes)), subprocess.run(["umount", "-l", archive])
    return "trades went on once the archive had room"


@scenario
def a_wiped_member_is_given_its_backups():
    """NODE_NOT_READY, ARCHIVE_GAP, and the remedies for damaged and unvouched backups"""
    c, cash, a = funded(SMALL)
    folder = c.dir + "/objects/backups/member-3"
    backed_up_and_pruned(c, "bank-a", c.funded_at)
    c.kill("bank-a"), c.wipe("bank-a"), take_store_away(c), c.start("bank-a")
    waits_for(c, ["bank-a"], "the object store with its backups"), put_store_back(c)
    for harm in "damaged", "deleted":
        backed_up_and_pruned(c, "bank-a", goes_on(c, "its backups were back"))
        c.kill("bank-a"), c.wipe("bank-a"), shutil.copytree(folder, c.root + "/" + harm)
        for file in glob.glob(folder + "/replica-0/parts/*.part" if harm == "damaged" else folder + "/replica-0/*.backup"):
            os.truncate(file, 5) if harm == "damaged" else os.remove(file)
        c.start("bank-a")
        waits_for(c, ["bank-a"], ".part") if harm == "damaged" else raises(c, ["bank-a"], "ARCHIVE_GAP")
        shutil.copytree(c.root + "/" + harm, folder, dirs_exist_ok=True)
    backed_up_and_pruned(c, "bank-a", goes_on(c, "its backups were put back"))
    c.kill("bank-a"), c.wipe("bank-a"), c.cli("govern", "rotate-keys", "bank-a"), c.start("bank-a")
    waits_for(c, ["bank-a"], "BACKUP_UNVOUCHED")
    newest = max(glob.glob(folder + "/replica-0/*.backup"), key=os.path.getmtime)
    edit(c, "bank-a", r"^(\[role.participant.backup\])$", r'\1\nvouch_for = "replica-0/%s"' % os.path.basename(newest))
    c.kill("bank-a"), c.start("bank-a"), goes_on(c, "a backup was named")
    edit(c, "bank-a", r"^vouch_for.*$", ""), c.kill("bank-a"), c.start("bank-a"), goes_on(c, "the setting was removed")
    return "the member came back with the store, with objects that were put back, and with a named backup"


@scenario
def a_stopped_member_is_given_lost_segments():
    """ARCHIVE_GAP"""
    c, cash, a = funded(SMALL + "spare_bytes = 0\n")
    assert until(lambda: c.health("bank-a")["backed_up"] >= c.funded_at, 20)
    c.kill("bank-a"), edit(c, "bank-a", "interval_ms = 500", "interval_ms = 3600000")
    c.up("bank-a"), time.sleep(3), goes_on(c, "a restart")
    c.kill("bank-a"), c.wipe("bank-a"), c.traffic(14, legs=4)
    segments = c.dir + "/objects/archive/segments"
    shutil.copytree(segments, c.root + "/segments", ignore=shutil.ignore_patterns("*#*"))
    for name in sorted(os.listdir(c.root + "/segments"))[:20]:
        os.remove(segments + "/" + name)
    must("member-3" in raises(c, SEQUENCERS, "ARCHIVE_GAP"), "the member is not named")
    edit(c, "bank-a", "interval_ms = 3600000", "interval_ms = 500"), c.start("bank-a"), raises(c, ["bank-a"], "ARCHIVE_GAP")
    shutil.copytree(c.root + "/segments", segments, dirs_exist_ok=True)
    goes_on(c, "the segments were put back"), c.traffic(5, legs=4), clears(c, "ARCHIVE_GAP")
    return "the member carried on from segments that were put back"


@scenario
def alarms_about_a_member_are_cleared():
    """PRUNING_HELD, QUOTA_LOW"""
    c, cash, a = funded(SMALL.replace("3000", "1000"))
    for remedy in "a backup", "a release":
        edit(c, "bank-b", "interval_ms = 500", "interval_ms = 3600000"), c.kill("bank-b"), c.up("bank-b"), time.sleep(3), goes_on(c, "a restart")
        with repeating(lambda: c.traffic(1, legs=2)):
            named = re.search(r"member-\d+", raises(c, SEQUENCERS, "PRUNING_HELD", 60))[0]
            if remedy == "a release":
                c.cli("govern", "suspend", "--member", named), c.cli("govern", "release-archive", named), clears(c, "PRUNING_HELD")
            edit(c, "bank-b", "interval_ms = 3600000", "interval_ms = 500"), c.kill("bank-b"), c.up("bank-b"), clears(c, "PRUNING_HELD")
    c.cli("govern", "release-archive", named, "--undo"), c.cli("govern", "restore", "--member", named)
    c.cli("govern", "set-quota", "central-bank", "--bytes-per-s", "10000", "--burst-bytes", "6194304")
    legs = [leg("central-bank", "central-bank", 1, kind="KIND_ISSUE", memo="x" * 4000)] * 16
    must(until(lambda: outcome(cash.pay(*legs)) == "error QUOTA_EXCEEDED", 60), "no QUOTA_EXCEEDED")
    named = re.search(r"member-\d+", raises(c, SEQUENCERS, "QUOTA_LOW"))[0]
    c.cli("govern", "set-quota", named, "--bytes-per-s", "1000000", "--burst-bytes", "1000000000"), clears(c, "QUOTA_LOW")
    must(outcome(cash.pay(*legs, retry=True)) == "COMMITTED", "the quota still holds it"), goes_on(c, "the quota was raised")
    return "a backup, a release and a larger quota each cleared their alarm"


@scenario
def spare_room_is_raised():
    """SPARE_FULL. It needs a C compiler."""
    c, cash, a = funded(SMALL + "spare_bytes = 262144\n")
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", c.root + "/hang.so", "-"], input=NEVER_SYNCS.encode(), check=True)
    os.environ["LD_PRELOAD"] = c.root + "/hang.so"
    c.kill("central-bank"), c.up("central-bank")
    del os.environ["LD_PRELOAD"]
    legs = [leg("central-bank", "central-bank", 1, kind="KIND_ISSUE", memo="x" * 4000)] * 4
    with repeating(lambda: cash.pay(*legs, expires_at=ahead(3)), pause_s=0.05):
        must("member-2" in raises(c, SEQUENCERS, "SPARE_FULL", 120), "the member is not named")
    must(outcome(cash.pay(*legs, expires_at=ahead(3))) != "COMMITTED", "nothing is passed over")
    for node in SEQUENCERS:
        edit(c, node, "spare_bytes = 262144", "spare_bytes = 268435456"), c.kill(node, number=signal.SIGTERM), c.up(node)
    must(outcome(cash.pay(*legs, retry=True)) == "COMMITTED", "it is still passed over"), goes_on(c, "the room was raised"), clears(c, "SPARE_FULL")
    return "what had been passed over went through once the sequencers had more room"


@scenario
def full_disks_are_grown():
    """DISK_LOW. It needs root, for small tmpfs."""
    c, disks = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}), []
    try:
        for node in "bank-a", *SEQUENCERS[:2]:
            os.makedirs(data(c, node), exist_ok=True), os.rename(data(c, node), c.root + "/" + node), os.mkdir(data(c, node))
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", data(c, node)], check=True), disks.append(data(c, node))
            shutil.copytree(c.root + "/" + node, data(c, node), dirs_exist_ok=True)
        c.up(), c.fund("bank-a", 1000), c.grant("bank-b", "bank-a", "EUR")
        c.paid, a = 0, Party(c, "bank-a")
        for nodes in ["bank-a"], SEQUENCERS[:2]:
            fill = lambda: [subprocess.run("cat /dev/zero >>%s/filler" % data(c, node), shell=True, capture_output=True) for node in nodes]
            too_much = [leg("bank-a", "bank-b", 5000, memo="x" * 4000)] * 16
            with repeating(fill), repeating(lambda: a.pay(*too_much, expires_at=ahead(3)) and c.traffic(0.01) if len(nodes) > 1 else a.pay(*too_much)):
                for node in nodes:
                    waits_for(c, [node], "its disk", 120)
            for node in nodes:
                subprocess.run(["mount", "-o", "remount,size=256m", data(c, node)], check=True)
            goes_on(c, "the disks of %s were grown" % nodes)
    finally:
        c.kill(*list(c.processes)), [subprocess.run(["umount", "-l", disk]) for disk in disks]
    return "a participant and two sequencers carried on once their disks had grown"


@scenario
def lost_and_old_disks_take_the_way_on():
    """LOG_LOST"""
    c, cash, a = funded(SMALL)
    for fault in "two empty", "two old", "three old", "three empty":
        struck = SEQUENCERS[:2] if "two" in fault else SEQUENCERS
        c.kill(*struck, number=signal.SIGTERM)
        for node in struck:
            shutil.copytree(data(c, node), "%s/%s-%s" % (c.root, fault, node))
        c.start(*struck)
        at = goes_on(c, "a restart")
        c.traffic(6, legs=4), c.kill(*struck), c.wipe(*struck)
        for node in struck if "old" in fault else ():
            os.rename("%s/%s-%s" % (c.root, fault, node), data(c, node))
        c.start(*struck), raises(c, SEQUENCERS, "LOG_LOST"), waits_for(c, SEQUENCERS, "an operator"), status_says(c, "LOG_LOST")
        must(take_the_way_on(c) >= at, "it gives up a payment that the archive has")
        goes_on(c, fault + " disks")
    return "the way on ended each halt, and kept what the archive had"
