"""The episodes of a harsh run, which are the kinds of fault behind the known bugs: disks that are really full, long
outages, faults inside elections, disks that are put back, wipes right after rotations, and a sequencer that is replaced
while it is only frozen. power_cuts.py has the rest. The run needs root, to mount small disks.
"""

import contextlib
import shutil
import signal
import subprocess
import time
from contextlib import contextmanager

import limping
import power_cuts
import quotas
from cluster import free_ports
from faults import RECOVERY_S
from governing import TURN
from rules_overload import COUNTS_S
from storage import archive_is_pruned, rotate
from trading import FILLING_LEGS, together
from world import HOSTED, ISSUER, LOOPBACK, MEDIATORS, NODES, PARTICIPANTS, REPLICAS, SEQUENCERS

ARCHIVE_ROOM = 6 << 20  # A few times what the archive needs while it is being pruned.


@contextmanager
def _on_small_disks(f, folders, nodes):
    """Moves each folder to a tmpfs while `nodes` are down, and yields a way to leave so many bytes free there."""

    def move(folder, command):
        shutil.copytree(folder, aside := f.cluster.spare_folder() / "copy")
        subprocess.run([*command, folder], check=True)
        for old in folder.iterdir():
            shutil.rmtree(old) if old.is_dir() else old.unlink()
        shutil.copytree(aside, folder, dirs_exist_ok=True)
        shutil.rmtree(aside.parent)

    def leave(free):
        for folder in folders:
            size = (shutil.disk_usage(folder).used + free) // 1024
            subprocess.run(["mount", "-o", f"remount,size={max(size, 4)}k", folder], stderr=subprocess.DEVNULL)

    f.kill(*nodes)
    for folder in folders:
        move(folder, ["mount", "-t", "tmpfs", "-o", "size=1g", "none"])
    try:
        f.recover()
        f.did("disk full", nodes, lambda: leave(2**29))
        yield leave
        f.recover()
    finally:
        f.kill(*nodes)
        for folder in folders:
            move(folder, ["umount", "--lazy"])  # Another program, such as `du`, may be looking at it.


def _fill(f, folders, nodes, restarted):
    with _on_small_disks(f, folders, nodes) as leave:
        for _ in range(10):
            leave(f.rng.choice([0, 0, 4096, 20_000, 150_000]))
            time.sleep(f.rng.uniform(0.3, 2))
            if f.rng.random() < 0.4:
                f.cluster.kill(node := f.rng.choice(restarted))
                f.cluster.start(node)
                time.sleep(0.7)
            if f.rng.random() < 0.5:
                leave(2**29)
                time.sleep(f.rng.uniform(0, 1))


def _data(f, nodes):
    return [f.cluster.home(node) / "data" for node in nodes]


def participants_disks_really_fill(f):
    nodes = ["alpha", *REPLICAS["central"]]
    _fill(f, _data(f, nodes), nodes, nodes)


def sequencers_disks_really_fill(f):
    _fill(f, _data(f, SEQUENCERS), SEQUENCERS, SEQUENCERS)


def the_object_store_really_fills(f):
    _fill(f, [f.cluster.dir / "objects"], NODES, SEQUENCERS + PARTICIPANTS)
    f.kill("beta", "alpha", disk="empty")


def all_sequencers_are_frozen_for_fourteen_seconds(f):
    f.pause(*SEQUENCERS)
    f.halts(14, health=False)


def members_are_heard_but_hear_nothing_for_fourteen_seconds(f):
    f.cut(["alpha", "beta", "central"], way="in")
    time.sleep(2)
    f.kill(f.roles()[0])
    time.sleep(12)


def participants_are_frozen_for_twenty_seconds(f):
    """Trades with a distant expiry wait in their sockets, and are the first thing that they see as they wake."""
    trading, rng = f.trading, f.probe_rng

    def submit(party):
        trade = trading.declare(rng, party, "plain", [[trading.leg(rng, party, "party-bert", "CASH", 1)]], 20)
        trading.send(rng, trade, wait=False)

    def wake():
        time.sleep(0.3)
        f.undo.pop()()

    f.pause("alpha", "gamma", "central-1", "mediator-0")
    time.sleep(20)
    together(wake, *[lambda party=party: submit(party) for party in ["party-anna", "party-axel", "party-gina"] * 2])


def one_sequencer_is_away_while_the_others_restart(f):
    leader, follower, away = f.roles()
    f.kill(away, disk=f.rng.choice([None, "empty", "old"]))
    for node in follower, leader, follower:
        time.sleep(2)
        f.kill(node)
        f.undo.pop()()
    f.halts(8)


def two_disks_are_not_mounted_and_one_is_put_back(f):
    lost = f.rng.sample(SEQUENCERS, 2)
    f.kill(*lost)
    aside = f.cluster.spare_folder() / "data"
    _data(f, lost)[0].rename(aside)
    f.cluster.wipe(lost[1])
    f.undo_all()
    f.halts(5)
    f.kill(lost[0], disk="empty")
    aside.rename(_data(f, lost)[0])


def each_member_is_rotated_and_at_once_wiped(f):
    for member in HOSTED:
        with TURN:
            rotate(f, member)
            f.kill(*REPLICAS[member], disk="empty")
            f.kill(f.roles()[0])
            f.recover()


def a_member_is_rotated_while_the_object_store_is_away_and_then_wiped(f):
    with TURN:
        f.store_away()
        rotate(f, "alpha")
        f.kill("alpha", disk="empty")
        f.recover()


def the_cash_issuer_is_over_its_quota_and_loses_its_disks(f):
    def put_back():
        offset = f.govern("set-quota", "central")[0]
        at = f.trading.api.pb.ReadAt(at_least=offset)
        for node in REPLICAS["central"]:
            f._await(lambda: f.trading.api.call(node, "party-cash", "GetBalances", party="party-cash", at=at)[0], 30)
        f.record.add("quota_put_back", node="central")

    f.govern("set-quota", "central", "--bytes-per-s", "1000", "--burst-bytes", "4204304")
    f.did("quota lowered", ["central"], put_back)
    time.sleep(4)
    f.kill(*REPLICAS["central"], disk="empty")
    f.kill(f.roles()[0])
    f.undo.pop()(), f.undo.pop()()
    time.sleep(8)


def everything_is_stopped_politely_again_and_again(f):
    f.kill("beta", "central", f.rng.choice(SEQUENCERS), disk="empty")
    for _ in range(6):
        f.start(*NODES)
        time.sleep(f.rng.uniform(0.05, 1.2))
        stopping = [f.cluster.processes.pop(node) for node in NODES if node in f.cluster.processes]
        for process in stopping:
            process.send_signal(signal.SIGTERM)
        f.expects("F8", "every node ends", lambda: all(process.poll() is not None for process in stopping))
        for process in stopping:
            process.kill(), process.wait()
    f.kill(*NODES)


def leaders_die_one_after_another(f):
    for _ in range(12):
        f.kill(f.roles()[0], f.rng.choice(MEDIATORS))
        f.undo.pop()()
        time.sleep(f.rng.uniform(0.2, 0.9))


def the_archive_fills_while_a_member_is_down_and_nobody_makes_room(f):
    archive = f.cluster.dir / "objects/archive"
    with _on_small_disks(f, [archive], NODES) as leave:
        leave(ARCHIVE_ROOM)
        f.kill("gamma")

        def full():
            together(*[lambda: f.trading.flood(f.probe_rng, 2, size=FILLING_LEGS)] * 4)
            return "object store" in ((f.cluster.health(f.roles()[0]) or {}).get("waiting_for") or "")

        f.expects("S11", "the archive fills, and the leader says that it waits for the object store", full, 120)
        with open(archive / "some.log", "ab", buffering=0) as log:  # A failed upload gives the last blocks back.
            for _ in range(100):
                with contextlib.suppress(OSError):
                    log.write(bytes(65536))
                time.sleep(0.01)
        f.undo.pop()()
        f.expects("S11", "the archive is pruned again", archive_is_pruned(f), RECOVERY_S)
        f.expects("S11", "trades commit again", lambda: f.trading.commit_everywhere(f.probe_rng))
        (archive / "some.log").unlink()


def nothing_is_overloaded_while_a_member_is_frozen_and_another_is_over_its_quota(f):
    """The calm before it lets every earlier overload lapse, so that none can explain what is said now."""
    time.sleep(COUNTS_S)
    f.pause("registry")
    time.sleep(6)
    f.undo.pop()()
    time.sleep(4)
    quotas.lower(f)
    time.sleep(6)


def trades_stay_in_flight_for_longer_than_the_log_is_kept(f):
    """Without a mediator they wait for the whole of a long timeout, while their nodes lose their disks."""

    def set_timeout(ms):
        words, after = ["set-timeout", f"{ms}ms"], f.trading.api.highest
        offset, error = f.govern(*words)
        f.record.add("governed", words=words, after=after, offset=offset, error=error)

    with TURN:
        set_timeout(f.rng.randrange(16_000, 24_000))
        f.pause(*MEDIATORS)
        time.sleep(8)
        f.kill("alpha", "central", f.roles()[0], disk="empty")
        f.undo.pop()()
        time.sleep(f.rng.uniform(3, 12))
        f.recover()
        set_timeout(2000)


def faults_land_inside_elections(f):
    """A leader that dies is missed at once, and one that falls silent after 0.14 to 0.5 s."""
    first = [(f.kill, 0.02), (f.pause, 0.3), (lambda node: f.cut([node]), 0.3)]
    second = [
        lambda one, other: f.pause(one),
        lambda one, other: f.cut([one], [other], f.rng.choice(["both", "in", "out"])),
        lambda one, other: f.kill(one),
        lambda one, other: f.kill(*MEDIATORS),
        lambda one, other: f.kill(f.rng.choice(PARTICIPANTS), disk="empty"),
    ]
    for strike in second * 3:
        leader, *others = f.roles()
        depose, seconds = f.rng.choice(first)
        time.sleep(0.5)
        depose(leader)
        time.sleep(f.rng.uniform(0, seconds))
        leaderless = not any((f.cluster.health(node) or {}).get("leader") for node in others)
        f.record.add("election", leaderless=leaderless)
        strike(*f.rng.sample(others, 2))
        time.sleep(f.rng.uniform(0, 0.6))
        f.undo.pop(f.rng.randrange(len(f.undo)))()
        time.sleep(f.rng.uniform(0, 0.6))
        if f.recover() is None:
            return


def first_leader_after_a_long_outage_stalls_while_it_checks_its_log(f):
    """One sequencer was behind, and is brought up to date with old entries. Time must not go on from those."""
    behind, *others = SEQUENCERS

    def checking():
        return all("check its log" in ((f.cluster.health(n) or {}).get("waiting_for") or "") for n in SEQUENCERS)

    f.kill(behind)
    together(*[lambda: f.trading.flood(f.probe_rng, 3)] * 4)
    f.kill(*NODES)
    time.sleep(15)
    f.start(*SEQUENCERS)
    f._await(checking, 3)
    f.pause(others[0])
    time.sleep(1)


def a_frozen_sequencer_is_replaced_and_then_wakes(f):
    """Half of the members stay with the new machine and one peer. The rest then meet the old machine and the other peer.

    This comes last, since the relays do not know the new address.
    """
    cluster, trading, rng = f.cluster, f.trading, f.probe_rng
    moved, west_peer, east_peer = SEQUENCERS
    west = ["central-1", "mediator-1", "gamma"]
    east = [node for node in NODES if node not in west + SEQUENCERS]

    def issue(owner):
        legs = [trading.leg(rng, ISSUER["CASH"], owner, "CASH", 1, "issue")]
        return trading.send(rng, trading.declare(rng, owner, "plain", [legs], 3))

    with TURN:
        f.kill(moved)
        shutil.copytree(cluster.home(moved), cluster.home("old-machine"))
        cluster.wipe(moved)
        cluster.start("old-machine")
        f.expects("G13", "the old machine is ready", lambda: not cluster.unready(), RECOVERY_S)
        f.pause("old-machine")
        time.sleep(3)
        ports = free_ports()
        address, health_port = f"{LOOPBACK}:{next(ports)}", next(ports)
        error = f.govern("move-sequencer", moved, address, "--health-port", str(health_port))[1]
        cluster.health_address[moved] = f"{LOOPBACK}:{health_port}"
        cluster.end_stray(moved)
        f.start(moved)
        f.expects("G13", f"the new machine is ready. `govern` said: {error}", lambda: not cluster.unready(), RECOVERY_S)

        f.kill(*west)
        time.sleep(0.5)
        f.pause(west_peer)
        f.expects("G13", "the new machine and one peer commit", lambda: issue("party-anna")["status"] == "COMMITTED")
        time.sleep(2)
        f.pause(moved, east_peer, *east)
        for node in west_peer, "old-machine":
            cluster.signal(node, signal.SIGCONT)
        f.start(*west)
        deadline = time.time() + 12
        while time.time() < deadline:
            answer = issue("party-gina")
            f.record.add("second_majority", key=answer["key"], got=answer["error"] or answer["status"])
            time.sleep(0.2)
        f.recover()  # With the old machine still running.
        cluster.kill("old-machine")


EPISODES = [
    nothing_is_overloaded_while_a_member_is_frozen_and_another_is_over_its_quota,
    trades_stay_in_flight_for_longer_than_the_log_is_kept,
    faults_land_inside_elections,
    leaders_die_one_after_another,
    all_sequencers_are_frozen_for_fourteen_seconds,
    members_are_heard_but_hear_nothing_for_fourteen_seconds,
    participants_are_frozen_for_twenty_seconds,
    one_sequencer_is_away_while_the_others_restart,
    two_disks_are_not_mounted_and_one_is_put_back,
    each_member_is_rotated_and_at_once_wiped,
    a_member_is_rotated_while_the_object_store_is_away_and_then_wiped,
    the_cash_issuer_is_over_its_quota_and_loses_its_disks,
    everything_is_stopped_politely_again_and_again,
    participants_disks_really_fill,
    sequencers_disks_really_fill,
    the_object_store_really_fills,
    the_archive_fills_while_a_member_is_down_and_nobody_makes_room,
    limping.follower_has_a_slow_link,
    power_cuts.power_is_cut_again_and_again,
    power_cuts.leader_loses_its_disk_while_one_follower_is_behind_and_the_other_cannot_sync,
    power_cuts.leader_alone_loses_the_object_store,
]
# A ledger whose time has fallen behind, or that has forked, is of no use to the episodes that would follow.
LAST_EPISODES = [
    first_leader_after_a_long_outage_stalls_while_it_checks_its_log,
    a_frozen_sequencer_is_replaced_and_then_wakes,
]
