"""The rarer remedies of docs/recovery.md and docs/governance.md, and the rows of "What halts the ledger" that no other scenario follows to their end."""
from troubleshooting import *
import copy, power

ARCHIVED = SMALL + "segment_ms = 1000\n"


def copy_disks(c, nodes, name):
    c.kill(*nodes, number=signal.SIGTERM)
    for node in nodes:
        shutil.copytree(data(c, node), "%s/%s-%s" % (c.root, name, node))
    c.start(*nodes)


def keep_disks(c, nodes, name):
    """Takes them from nodes that are stopped."""
    [os.rename(data(c, node), "%s/%s-%s" % (c.root, name, node)) for node in nodes]


def put_disks_back(c, nodes, name):
    c.kill(*[node for node in nodes if node in c.processes])
    for node in nodes:
        shutil.rmtree(data(c, node), ignore_errors=True), os.rename("%s/%s-%s" % (c.root, name, node), data(c, node))
    c.start(*nodes)


def swap_store(c, copy):
    c.send_signal(signal.SIGSTOP, *c.processes), os.rename(c.dir + "/objects", c.root + "/lost"), os.rename(copy, c.dir + "/objects")
    c.send_signal(signal.SIGCONT, *c.processes)


def store_is_sound(c):
    """Its alarms clear, and a member comes back from it after the log has been pruned."""
    at = goes_on(c, "the store was mended")
    c.traffic(3, legs=4), [clears(c, code) for code in ("ARCHIVE_FAILING", "BACKUP_FAILING", "ARCHIVE_GAP")]
    backed_up_and_pruned(c, "bank-a", at), c.kill("bank-a"), c.wipe("bank-a"), c.start("bank-a"), goes_on(c, "a wipe")


def archive_alone_goes_on(c):
    c.traffic(3, legs=4), c.kill(*SEQUENCERS), c.wipe(*SEQUENCERS), c.start(*SEQUENCERS), take_the_way_on(c), goes_on(c, "the loss of every disk")


def names_no_offset(c, words):
    """The command waits half a minute before it says what it waits for."""
    must(words in (said := c.cli("govern", "resume-log", check=False)) and "after offset" not in said, "`resume-log` should wait for", words, "but says", said)


@scenario
def a_clock_jumps_while_a_sequencer_is_away():
    """NO_LEADER, for the halt after a jump of a clock. It needs a C compiler."""
    c, cash, a = funded(SMALL)
    clocks, skew = Clocks(c), collections.Counter()
    for node in SEQUENCERS:
        c.kill(node, number=signal.SIGTERM), clocks.skew(node, 0), clocks.start(node), goes_on(c, "a restart")
    for remedy in "nothing", "the participant", "the sequencer", "an empty disk":
        for role in "leader", "follower":
            time.sleep(3)
            leads = leader(c)
            gone, follows = [node for node in SEQUENCERS if node != leads]
            c.kill(gone), remedy == "nothing" or c.kill("bank-b"), time.sleep(1)
            skew[jumps := leads if role == "leader" else follows] += 2
            clocks.skew(jumps, skew[jumps]), time.sleep(2)
            if remedy != "nothing":
                waits_for(c, [leads, follows], "another replica or a witness"), status_says(c, "NO_LEADER")
                remedy == "an empty disk" and c.wipe(gone), clocks.start(gone) if remedy != "the participant" else c.start("bank-b")
            must(until(lambda: all(c.health(node)["ready"] for node in (leads, follows)), 30), "after", remedy, "and a jump at the", role, unready(c))
            gone in c.processes or clocks.start(gone), "bank-b" in c.processes or c.start("bank-b"), goes_on(c, remedy)
    return "the participant, the sequencer and its replacement each ended the halt, and there was none with every participant up"


@scenario
def real_disks_replace_old_ones():
    """LOG_LOST, and step 1 of the way on"""
    c, cash, a = funded("backup_interval_ms = 500")
    for struck, back in (SEQUENCERS[:2], SEQUENCERS[:1]), (SEQUENCERS, SEQUENCERS[:2]):
        name = "real-%d" % len(struck)
        copy_disks(c, struck, "old"), goes_on(c, "a restart"), time.sleep(3)
        at = goes_on(c, "a pause")
        time.sleep(1), c.kill(*struck), keep_disks(c, struck, name), put_disks_back(c, struck, "old"), raises(c, SEQUENCERS, "LOG_LOST"), time.sleep(3)
        put_disks_back(c, back, name)
        if struck == SEQUENCERS:
            time.sleep(8), raises(c, SEQUENCERS, "LOG_LOST"), must(take_the_way_on(c) >= at, "it gives up a payment that a disk has")
        goes_on(c, "real disks were put back"), clears(c, "LOG_LOST")
    return "a real disk ended a halt that only a survivor had caused, and after a proof the way on gave nothing up"


@scenario
def files_that_were_set_aside_get_their_names_back():
    """LOG_LOST, after a passing error of reading. It needs a C compiler."""
    c = power.Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, SMALL)
    c.up(), c.fund("bank-a", 1000), c.grant("bank-b", "bank-a", "EUR")
    c.paid = 0
    for struck in SEQUENCERS[:2], SEQUENCERS:
        for which in "first", "last", "intact", "term":
            c.traffic(2, legs=4), goes_on(c, "traffic"), c.kill(*struck)
            for node in struck:
                logs = sorted(glob.glob(data(c, node) + "/*.log"))
                c.faults(node, "read %s 5 1" % {"first": logs[0], "last": logs[-1]}.get(which, data(c, node) + "/" + which))
            c.start(*struck), raises(c, SEQUENCERS, "LOG_LOST"), c.kill(*struck, number=signal.SIGTERM)
            for node in struck:
                c.faults(node), [os.rename(file, file.split(".aside-")[0]) for file in glob.glob(data(c, node) + "/*.aside-*")]
            c.start(*struck), goes_on(c, "the file %s had its name back at %d replicas" % (which, len(struck)))
    return "the ledger went on with every commit once the files had their names back"


@scenario
def a_damaged_checkpoint_is_put_back_or_done_without():
    """LOG_LOST, for a checkpoint of the archive that is damaged"""
    c, cash, a = funded(ARCHIVED)
    ends = c.dir + "/objects/archive/ends"
    for folder, remedy in ("ends", "it was put back"), ("registries", "the folder was deleted"):
        at = goes_on(c, "a pause")
        c.traffic(3, legs=4), c.kill(*SEQUENCERS), c.wipe(*SEQUENCERS[:2])
        sound = {file: open(file, "rb").read() for file in glob.glob(c.dir + "/objects/archive/%s/*" % folder) if "#" not in file}
        assert sound
        [os.truncate(file, len(text) // 2) for file, text in sound.items()], c.start(*SEQUENCERS), raises(c, SEQUENCERS, "LOG_LOST")
        names_no_offset(c, folder + "/")
        [open(file, "wb").write(text) for file, text in sound.items()] if remedy == "it was put back" else shutil.rmtree(ends)
        must(take_the_way_on(c) >= at, "it gives up a payment that a disk has")
        goes_on(c, remedy), c.traffic(3, legs=4), clears(c, "ARCHIVE_FAILING"), clears(c, "ARCHIVE_GAP")
        c.kill("bank-a"), c.wipe("bank-a"), c.start("bank-a"), goes_on(c, remedy + ", and a wipe")
    return "`resume-log` named the object, and went on when that was put back and when the folder was deleted"


@scenario
def the_way_on_is_taken_with_a_new_store():
    """LOG_LOST, when the object store is lost for good as well"""
    c, cash, a = funded(ARCHIVED)
    for store in "an empty store", "an older copy":
        c.traffic(2, legs=4), c.kill(*c.nodes, number=signal.SIGTERM), shutil.copytree(c.dir + "/objects", older := c.root + "/" + store), c.start(*c.nodes)
        at = goes_on(c, "a restart")
        c.traffic(5, legs=4), time.sleep(1), c.kill(*SEQUENCERS[:2]), c.wipe(*SEQUENCERS[:2]), take_store_away(c)
        if store == "an older copy":
            shutil.rmtree(c.dir + "/objects"), os.rename(older, c.dir + "/objects")
        c.start(*SEQUENCERS[:2]), raises(c, SEQUENCERS, "LOG_LOST"), names_no_offset(c, "label-store")
        c.cli("label-store", c.dir + "/nodes/sequencer-0/node.toml")
        must(take_the_way_on(c) >= at, "it gives up a payment that a disk has")
        store_is_sound(c), shutil.rmtree(c.root + "/real")
    return "the log went on from the one disk that was left, with an empty store and with an older copy"


@scenario
def an_older_copy_of_the_store_is_accepted():
    """ARCHIVE_FAILING, BACKUP_FAILING, ARCHIVE_GAP"""
    c, cash, a = funded(ARCHIVED)
    c.traffic(4, legs=4), c.kill(*c.nodes, number=signal.SIGTERM), shutil.copytree(c.dir + "/objects", c.root + "/older"), c.start(*c.nodes)
    backed_up_and_pruned(c, "bank-a", goes_on(c, "a restart"))
    swap_store(c, c.root + "/older"), goes_on(c, "an older copy"), c.traffic(2, legs=4)
    must("older copy" in raises(c, SEQUENCERS, "ARCHIVE_FAILING") and "older copy" in raises(c, ["bank-a"], "BACKUP_FAILING"), "no cause")
    c.cli("label-store", c.dir + "/nodes/sequencer-0/node.toml"), store_is_sound(c), archive_alone_goes_on(c)
    return "an older copy that was accepted served for backups, restores and the way on"


@scenario
def a_twin_closes_a_gap():
    """ARCHIVE_GAP, for a member whose twin has its disk"""
    c, cash, a = funded(SMALL + "spare_bytes = 0\n", replicas=2)
    backed_up_and_pruned(c, "bank-a-1", goes_on(c, "the start"))
    c.kill("bank-a", "bank-a-1"), c.wipe("bank-a")
    [os.remove(file) for file in glob.glob(c.dir + "/objects/backups/member-3/replica-*/*.backup")]
    c.start("bank-a"), raises(c, ["bank-a"], "ARCHIVE_GAP"), status_says(c, "ARCHIVE_GAP")
    c.start("bank-a-1"), goes_on(c, "its twin was started"), clears(c, "ARCHIVE_GAP")
    return "the member carried on once its twin was started"


@scenario
def the_archives_key_is_copied_and_replaced():
    """ARCHIVE_FAILING, and the remedies for a lost or stolen `archive.key`"""
    c, cash, a = funded(ARCHIVED)
    key, config = lambda node: "%s/nodes/%s/keys/archive.key" % (c.dir, node), c.dir + "/nodes/sequencer-0/node.toml"
    for harm in os.remove, lambda file: os.truncate(file, 9):
        c.kill("sequencer-1"), harm(key("sequencer-1")), c.start("sequencer-1")
        must(until(lambda: c.processes["sequencer-1"].poll() is not None, 20), "it starts without its key")
        shutil.copy(key("sequencer-0"), key("sequencer-1")), c.start("sequencer-1"), goes_on(c, "the key was copied")
    c.traffic(3, legs=4), c.kill(*c.nodes, number=signal.SIGTERM), shutil.copytree(c.dir + "/objects", c.root + "/before")
    c.cli("rekey-archive", config), shutil.copy(key("sequencer-0"), key("sequencer-1")), c.start(*c.nodes)
    must("another archive key" in raises(c, ["sequencer-2"], "ARCHIVE_FAILING"), "the one that lacks the new key does not say so")
    shutil.copy(key("sequencer-0"), key("sequencer-2")), restart(c, "sequencer-2"), store_is_sound(c)
    c.kill(*SEQUENCERS, number=signal.SIGTERM), swap_store(c, c.root + "/before")
    c.cli("rekey-archive", config, "--from", *glob.glob(c.dir + "/nodes/sequencer-0/keys/archive-retired-*.key"))
    c.cli("label-store", config), c.start(*SEQUENCERS), store_is_sound(c), archive_alone_goes_on(c)
    return "a lost key was copied, and after a new one the archive served restores and the way on"


@scenario
def a_whole_log_needs_no_named_backup():
    """G10, for a member that is rotated after the loss of its disk"""
    c, cash, a = funded("backup_interval_ms = 500")
    at = goes_on(c, "the start")
    assert until(lambda: c.health("bank-a")["backed_up"] >= at, 20)
    c.kill("bank-a"), c.wipe("bank-a"), c.cli("govern", "rotate-keys", "bank-a"), c.start("bank-a"), goes_on(c, "the rotation")
    return "it read the whole log, with no operator"


@scenario
def a_store_that_another_writer_filled_is_given_room():
    """ARCHIVE_FAILING, with no more room than the runbook asks for. It needs root, for a small tmpfs."""
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, TIGHT)
    archive = c.dir + "/objects/archive"
    os.rename(archive, c.root + "/labelled"), os.mkdir(archive)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", archive], check=True)
    try:
        shutil.copytree(c.root + "/labelled", archive, dirs_exist_ok=True), c.up()
        c.fund("bank-a", 1000), c.grant("bank-b", "bank-a", "EUR")
        c.paid = 0
        c.traffic(4, legs=2, pause=0.1)
        fill = lambda: subprocess.run("cat /dev/zero >>%s/filler" % archive, shell=True, capture_output=True)
        logged, samples = lambda: max(c.health(node).get("sequenced_bytes", 0) for node in SEQUENCERS), []
        with repeating(fill, pause_s=0.002), repeating(lambda: samples.append((time.time(), logged())), pause_s=0.1):
            flood_until_refused(Party(c, "central-bank")), waits_for(c, SEQUENCERS, "the object store to take old segments"), time.sleep(10)
        busiest = max(later - earlier for began, earlier in samples for ended, later in samples if 0 < ended - began < 3.3)  # `archive_ms` is 3 s.
        fill(), subprocess.run(["mount", "-o", "remount,size=%d" % (4 * 2**20 + busiest + 3 * 65536), archive], check=True)
        goes_on(c, "it was given room"), clears(c, "ARCHIVE_FAILING")
    finally:
        c.kill(*list(c.processes)), subprocess.run(["umount", "-l", archive])
    return "the archive worked again with room for `archive_ms` of the log and three segments"


@scenario
def five_take_the_way_on_with_one_retired():
    """NO_LEADER and LOG_LOST, for five sequencers and several governors"""
    ip = "127.%d.%d.2" % (random.randrange(20, 250), random.randrange(250))
    c, cash, a = funded(ARCHIVED + "".join('[[sequencer]]\naddress = "%s:%d"\nhealth = "%s:%d"\n' % (ip, 9200 + n, ip, 9300 + n) for n in range(2)))
    four, gone = ["sequencer-%d" % n for n in range(4)], "sequencer-4"
    for name in "alice", "bob":
        open("%s/%s.governor" % (c.root, name), "w").write(subprocess.check_output([BINARY, "new-governor", name, "--dir", c.root + "/" + name], text=True, stderr=subprocess.DEVNULL))
    c.cli("govern", "set-governors", "--add", c.root + "/alice.governor", c.root + "/bob.governor", "--threshold", "2")
    [shutil.copytree("%s/governors/%s" % (c.dir, name), c.root + "/" + name, dirs_exist_ok=True) for name in ("alice", "bob")]

    def agree(*words):
        file = "%s/%x.proposal" % (c.root, random.getrandbits(32))
        c.cli("govern", *words, "--propose", file, "--dir", c.root + "/alice"), c.cli("govern", "show", file, "--dir", c.root + "/bob")
        c.cli("govern", "sign", file, "--dir", c.root + "/bob"), c.cli("govern", "submit", file, "--dir", c.root + "/bob")

    c.kill(gone), c.kill(*four[:2]), c.start(*four[:2]), waits_for(c, four[:2], gone), status_says(c, "NO_LEADER")
    agree("retire-sequencer", gone)
    at = goes_on(c, "the retirement")
    for struck in four[:2], four[1:], four:
        c.traffic(3, legs=4), c.kill(*struck), c.wipe(*struck), c.start(*struck)
        if struck == four:
            waits_for(c, four, gone + " to answer"), agree("retire-sequencer", gone)
        raises(c, four, "LOG_LOST")
        said = []
        must(until(lambda: said.append(c.cli("govern", "resume-log", "--dir", c.root + "/alice", check=False)) or "after offset" in said[-1], 40), said[-1:])
        must(int(after := re.search(r"after offset (\d+)", said[-1])[1]) >= at, "it gives up a payment that the archive has")
        agree("resume-log", "--lost-after", after)
        at = goes_on(c, "the way on")
    c.wipe(gone), c.start(gone), agree("reinstate-sequencer", gone), goes_on(c, "the reinstatement")
    c.kill(*four[:2]), goes_on(c, "two were lost")
    return "two governors of three retired a sequencer, took the way on three times without it, and reinstated it"


@scenario
def the_way_on_is_taken_hours_later():
    """LOG_LOST and NO_LEADER together, N1. It needs a C compiler."""
    c, cash, a = funded(ARCHIVED)
    clocks = Clocks(copy.copy(c))
    c.start = lambda *nodes: [clocks.start(node) for node in nodes]  # So a node that has ended comes back with its clock.
    for hours, struck in (3, SEQUENCERS[:2]), (6, SEQUENCERS):
        at = goes_on(c, "the start")
        c.traffic(3, legs=4), c.kill(*c.nodes), c.wipe(*struck, "bank-b")
        [clocks.skew(node, hours * 3600) for node in c.nodes], c.start(*c.nodes), raises(c, SEQUENCERS, "LOG_LOST")
        must(take_the_way_on(c) >= at, "it gives up a payment that the archive has")
        must(abs(goes_on(c, "the way on") / 1e6 - time.time() - hours * 3600) < 10, "the time is wrong")
    return "the log went on at the present time, from a disk and from the archive"


@scenario
def half_of_the_members_deny_the_time():
    """NO_LEADER, N1. It needs a C compiler."""
    c, cash, a = funded(SMALL)
    clocks = Clocks(c)
    c.kill(*c.nodes), [clocks.skew(node, 0 if node == "bank-b" else 3 * 3600) for node in c.nodes]
    [clocks.start(node) for node in ("bank-a", "bank-b", *SEQUENCERS)]
    waits_for(c, SEQUENCERS, "clocks to be set"), waits_for(c, SEQUENCERS, "member-4"), clocks.skew("bank-b", 3 * 3600)
    must(until(lambda: all(c.health(node)["ready"] for node in SEQUENCERS), 30), "after the clock was set", unready(c))
    [clocks.start(node) for node in ("central-bank", *MEDIATORS)], goes_on(c, "the clock was set")
    return "the member that disagreed was named, and setting its clock ended the halt"


@scenario
def no_witness_comes_back():
    """NO_LEADER, when the object store is lost for good and a participant stays away"""
    c, cash, a = funded(ARCHIVED, more={"bank-c": 1})
    at = goes_on(c, "the start")
    c.traffic(3, legs=4), c.kill("bank-c", *SEQUENCERS), take_store_away(c), c.start(*SEQUENCERS)
    waits_for(c, SEQUENCERS, "the leader to check its log"), c.cli("label-store", c.dir + "/nodes/sequencer-0/node.toml"), time.sleep(8)
    waits_for(c, SEQUENCERS, "the leader to check its log"), must(take_the_way_on(c) >= at, "it gives up a payment")
    goes_on(c, "the way on"), c.traffic(10, legs=4), c.start("bank-c"), goes_on(c, "the participant was back")
    [clears(c, code) for code in ("ARCHIVE_FAILING", "BACKUP_FAILING", "ARCHIVE_GAP")]
    gone = leader(c)
    others = [node for node in SEQUENCERS if node != gone]
    time.sleep(3), shutil.rmtree(c.root + "/real"), take_store_away(c), c.kill("bank-c")
    c.send_signal(signal.SIGSTOP, *others), c.kill(gone), c.wipe(gone), time.sleep(2), c.send_signal(signal.SIGCONT, *others)
    waits_for(c, others, "another replica or a witness")
    c.cli("govern", "move-sequencer", gone, c.ip + ":9100", "--health-port", "9101"), goes_on(c, "a move")
    return "a new store and the way on ended one halt, and a move the other"


@scenario
def a_sequencers_key_is_replaced_in_a_halt():
    """NO_LEADER, for a machine that was stolen"""
    c, cash, a = funded(ARCHIVED)
    c.kill("sequencer-0", "sequencer-1"), c.wipe("sequencer-0"), c.start("sequencer-1"), waits_for(c, ["sequencer-1"], "sequencer-0")
    c.cli("govern", "rekey-sequencer", "sequencer-0"), c.cli("govern", "move-sequencer", "sequencer-0", c.ip + ":9100", "--health-port", "9101")
    goes_on(c, "a new key and a move")
    for node in SEQUENCERS[1:]:
        c.kill(node, number=signal.SIGTERM), c.start(node), goes_on(c, "a restart")
    c.kill("bank-a"), c.wipe("bank-a"), c.start("bank-a"), goes_on(c, "a wipe")
    return "a halted ledger went on once the replica had a new key and a new address"


@scenario
def a_damaged_store_is_deleted_to_make_room():
    """DISK_LOW. It needs root, for a small tmpfs."""
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, SMALL)
    disk = data(c, "central-bank")
    os.makedirs(disk, exist_ok=True), subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m,mode=700", "tmpfs", disk], check=True)
    try:
        c.up(), c.fund("bank-a", 1000), c.grant("bank-b", "bank-a", "EUR")
        c.paid, cash = 0, Party(c, "central-bank")
        while shutil.disk_usage(disk).used < 19e6:
            cash.pay(*[leg("central-bank", "central-bank", 1, kind="KIND_ISSUE", memo=os.urandom(2000).hex()) for _ in range(16)]), time.sleep(0.05)
        time.sleep(5), c.kill("central-bank", number=signal.SIGTERM)
        os.remove(max(glob.glob(disk + "/store/*.table"), key=os.path.getsize)), c.start("central-bank"), waits_for(c, ["central-bank"], "its disk", 60)
        shutil.rmtree(disk + "/damaged"), goes_on(c, "data/damaged was deleted"), time.sleep(10), goes_on(c, "the last part was back")
    finally:
        c.kill(*list(c.processes)), subprocess.run(["umount", "-l", disk])
    return "a restore that lacked room went on once the damaged store was deleted"
