"""Episodes in which storage is slow, absent, different from what was written, or another build's."""

import contextlib
import hashlib
import math
import os
import re
import shutil
import subprocess
import time

from bucket import SlowBucket
from world import NODES, PARTICIPANTS, REPLICAS

# The episodes outlast all that a sequencer keeps by time alone: 10 s on its disk, and 3 s in the archive.
OUTLASTS_RETENTION_S, SLOW_RESTORE_S, SLOW_OBJECT_S = 14, 25, 35
HEALING_S = 60  # This check's own. The slow restore gets three times SLOW_RESTORE_S as well.


def _files(folder):
    return {file for file in folder.rglob("*") if file.is_file()}


def _contents(folder):
    return {file: hashlib.sha256(file.read_bytes()).digest() for file in _files(folder)}


def archive_is_pruned(f):
    """A condition that holds once a segment which is written from now on has been deleted."""
    since, seen = f.trading.api.highest, set()

    def pruned():
        now = {file for file in _files(f.cluster.dir / "objects/archive/segments") if "#" not in file.name}
        seen.update(file for file in now if int(re.match(r"\d*", file.name)[0] or 0) > since)
        return seen - now

    return pruned


def _raises_alarms(f):
    f.expects("S2", "the leader raises ARCHIVE_FAILING", f.alarmed(None, "ARCHIVE_FAILING"))
    f.expects("S2", "a participant raises BACKUP_FAILING", f.alarmed("alpha", "BACKUP_FAILING"))


def _stands_in(f, folder):
    """Trades commit while the store is the wrong one. A node that has lost its disk must later be given them."""
    began = time.time()
    f.mount(folder)
    f.goes_on(3)
    f.kill("gamma", disk="empty")
    time.sleep(max(0, began + OUTLASTS_RETENTION_S - time.time()))
    _raises_alarms(f)


def share_is_not_mounted(f):
    _stands_in(f, f.cluster.spare_folder())


def share_of_another_ledger_is_mounted(f):
    theirs = f.cluster.another_ledger(f.cluster.binary) / "objects"
    before = _contents(theirs)
    _stands_in(f, theirs)
    f.undo.pop(0)()
    f.expects("S2", "the other ledger's objects are unchanged", lambda: before.items() <= _contents(theirs).items(), 1)


def restore_is_slower_than_retention(f):
    """One cash replica loses its disk, and reads its backups through a slow line while its twin works on."""
    node, cluster = f.rng.choice(REPLICAS["central"]), f.cluster
    f.kill(node, disk="empty")
    chains = {}
    for twin in REPLICAS["central"]:
        sizes = {file: file.stat().st_size for file in cluster.backups(twin) if "#" not in file.name}
        chains[cluster.backup_folder(twin)] = sum(sizes.values()), max(sizes, key=sizes.get)

    def seconds_for(file):
        """Whichever chain the node chooses takes as long, and its largest object longer still."""
        size, largest = next((chains[folder] for folder in file.parents if folder in chains), (math.inf, None))
        return SLOW_RESTORE_S * file.stat().st_size / size + SLOW_OBJECT_S * (file == largest)

    def caught_up():
        at = f.trading.api.pb.ReadAt(at_least=f.trading.api.highest)
        return f.trading.api.call(node, "party-cash", "GetBalances", 1, party="party-cash", at=at)[0]

    with SlowBucket(cluster.dir / "objects", seconds_for).holding_the_backups_of(cluster, node):
        f.start(node)
        f.expects("S1", f"{node} catches up", caught_up, 3 * SLOW_RESTORE_S + HEALING_S)


def _admits_a_member(f):
    """`govern` starts the newcomer. It is then ended, and started with an empty disk as one of this check's own."""
    cluster, name = f.cluster, f"newcomer-{len(f.cluster.processes)}"
    error = f.govern("admit", name, "--parties", name)[1]
    cluster.end_stray(name)
    if (cluster.home(name) / "node.toml").exists():
        cluster.wipe(name)
        cluster.start(name)
    command = [cluster.binary, "balances", "--as", name, "--dir", cluster.dir, "--timeout", "2s"]

    def answers():
        return subprocess.run(command, capture_output=True).returncode == 0

    f.expects("S3", f"a member that is admitted afterwards answers. `govern` said: {error}", answers, HEALING_S)


def _replaced_for_good(f, folder):
    """The operator accepts what is there, as docs/recovery.md says. In the end, only the new store has the backups."""
    cluster = f.cluster
    f.canaries.search_store()
    f.mount(folder)
    f.undo.pop()
    _raises_alarms(f)
    (cluster.dir / "objects/backups").mkdir(exist_ok=True)
    label = [cluster.binary, "label-store", cluster.home("sequencer-0") / "node.toml"]
    f.expects("S3", "`label-store` succeeds", lambda: not subprocess.run(label, capture_output=True).returncode, 1)
    accepted, pruned = f.trading.api.highest, archive_is_pruned(f)

    def backed_up():
        states = {node: cluster.health(node) for node in NODES}
        calm = all(state and not state["alarms"] for state in states.values())
        return calm and all((states[node]["backed_up"] or 0) > accepted for node in PARTICIPANTS)

    f.expects("S3", "every participant has a backup, and no alarm is left", backed_up, HEALING_S)
    f.expects("S3", "the archive is pruned again", pruned, HEALING_S)
    _admits_a_member(f)
    f.kill(*PARTICIPANTS, disk="empty")


def object_store_comes_back_empty(f):
    _replaced_for_good(f, f.cluster.spare_folder())


def object_store_comes_back_from_an_old_copy(f):
    copy = f.cluster.spare_folder()
    with contextlib.suppress(shutil.Error):  # Objects are deleted while it is made.
        shutil.copytree(f.cluster.dir / "objects", copy, dirs_exist_ok=True)
    time.sleep(OUTLASTS_RETENTION_S)
    _replaced_for_good(f, copy)


def rotate(f, member):
    words, after = ["rotate-keys", member, "--overlap", "1m"], f.trading.api.highest
    offset, error = f.govern(*words)
    f.record.add("governed", words=words, after=after, offset=offset, error=error)


def keys_are_rotated_while_a_participant_waits_to_restore(f):
    """A node that has had other keys asks the log which are announced before it restores."""
    rotate(f, "beta")
    f.goes_on()
    f.cut(["beta"])
    f.kill("beta", disk="empty")
    f.start("beta")
    f.says("beta", "waiting_for", "sequencer")
    rotate(f, "beta")


def keys_are_rotated_while_a_participant_has_no_disk(f):
    """Its backups are then all under retired keys, with which a thief could have made them."""
    f.kill("registry", disk="empty")
    rotate(f, "registry")
    f.start("registry")

    def waits():
        state = f.cluster.health("registry") or {}
        return state.get("ready") is False and "BACKUP_UNVOUCHED" in f"{state['waiting_for']} {state['alarms']}"

    f.expects("S5", "registry waits with BACKUP_UNVOUCHED", waits)


def _refuses_by_name(f, node, folder, what):
    before = _contents(folder)
    f.start(node)
    f.expects("S4", f"{node} raises VERSION_MISMATCH at {what}", f.alarmed(node, "VERSION_MISMATCH"))
    f.expects("S4", f"{node} is not ready", lambda: (f.cluster.health(node) or {}).get("ready") is False)
    f.cluster.kill(node)
    f.expects("S4", f"{node} leaves {what} whole", lambda: before.items() <= _contents(folder).items(), 1)


def backups_are_of_another_version(f):
    """docs/versions.md: a version is believed in a name."""
    f.kill("registry", disk="empty")
    files = f.cluster.backups("registry")
    names = {file: file.with_name(re.sub(r"(\.v\d+)?(\.\w+)$", r".v999\2", file.name)) for file in files}
    for file, other in names.items():
        file.rename(other)
    _refuses_by_name(f, "registry", files[0].parent, "its backups")
    for file, other in names.items():
        if other.exists():
            other.rename(file)


def disks_are_of_another_build(f):
    """Needs PROMISES_OTHER_BUILD, a binary of another format version. That one makes the disks."""
    cluster, binary = f.cluster, os.environ["PROMISES_OTHER_BUILD"]
    other = cluster.another_ledger(binary)
    for node in (f.roles()[1], "central-1"):
        f.kill(node, disk="empty")
        shutil.copytree(other / f"nodes/{node}/data", cluster.home(node) / "data")
        _refuses_by_name(f, node, cluster.home(node) / "data", "another build's disk")
        cluster.wipe(node)


EPISODES = [share_is_not_mounted, share_of_another_ledger_is_mounted, backups_are_of_another_version]
EPISODES += [disks_are_of_another_build] if os.environ.get("PROMISES_OTHER_BUILD") else []
# These need a log that has been pruned or a long chain of backups, or leave none.
LATE_EPISODES = [
    keys_are_rotated_while_a_participant_has_no_disk,
    restore_is_slower_than_retention,
    object_store_comes_back_from_an_old_copy,
    object_store_comes_back_empty,
    keys_are_rotated_while_a_participant_waits_to_restore,
]
