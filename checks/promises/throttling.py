"""Episodes in which the object store answers 503 to the reads of some objects, and serves all else."""

import contextlib
import time
from collections.abc import Callable
from pathlib import Path

from bucket import SlowBucket
from faults import RECOVERY_S, Faults
from governing import TURN
from world import SEQUENCERS

THROTTLED_S = 8
SEATS = 8  # A note's name, modulo this, is the number of the replica that wrote it.


def _throttle(f: Faults, stack: contextlib.ExitStack, nodes: list[str], prefix: str, files: set[Path]) -> None:
    """Starts these nodes on a bucket that refuses the files, for as long as they are in the set."""
    for node in nodes:
        bucket = SlowBucket(f.cluster.dir / "objects", lambda _: 0, throttles=files.__contains__)
        stack.enter_context(bucket.holding_the_backups_of(f.cluster, node, prefix))
    f.did("object store throttled", nodes, files.clear)
    f.start(*nodes)


def _says(f: Faults, nodes: list[str], code: str) -> Callable[[], bool]:
    return lambda: any(code in str(f.cluster.health(node)) for node in nodes)


def backups_are_throttled_while_a_participant_restores(f: Faults) -> None:
    node = "gamma"

    def ready() -> bool:
        return (f.cluster.health(node) or {}).get("ready", False)

    with TURN, contextlib.ExitStack() as stack:
        f.kill(node, disk="empty")
        backups = [file for file in f.cluster.backups(node) if "#" not in file.name]
        _throttle(f, stack, [node], "backups", set(backups))
        f.expects("S21", f"{node} names an unreadable object", _says(f, [node], "OBJECT_UNREADABLE"), RECOVERY_S)
        time.sleep(THROTTLED_S)
        damaged = _says(f, [node], "BACKUP_DAMAGED")
        f.expects("S21", f"{node} waits, and calls nothing damaged", lambda: not ready() and not damaged(), 1)
        f.expects("S21", "nothing was deleted for being unreadable", lambda: all(map(Path.exists, backups)), 1)
        f.undo.pop()()
        f.expects("S21", f"{node} goes on by itself", ready, RECOVERY_S)


def _latest_notes(f: Faults) -> list[Path]:
    """The latest note of each replica that has led, oldest first. It stands for that replica's earlier ones,
    and the archive's checkpoint for those from over a minute before it."""
    ends = (f.cluster.dir / "objects/archive/ends").glob("*")
    floor = max((int(end.name) for end in ends if end.name.isdigit()), default=0) - 60_000_000
    notes = sorted(file for file in (f.cluster.dir / "objects/archive/heads").iterdir() if "#" not in file.name)
    latest = {int(note.name) % SEATS: note for note in notes if int(note.name) > floor}
    return sorted(latest.values(), key=lambda note: note.stat().st_mtime)


def _throttle_a_note(f: Faults, which: int) -> None:
    away = "gamma"
    with TURN, contextlib.ExitStack() as stack:
        f.goes_on(4)  # The store can vouch only with a recent note, and the last episode may have kept it away.
        f.kill(away, *SEQUENCERS)
        note = _latest_notes(f)[which]
        _throttle(f, stack, SEQUENCERS, "archive", {note})

        def names_it() -> bool:
            return any("OBJECT_UNREADABLE" in said and note.name in said for said in map(str, map(f.cluster.health, SEQUENCERS)))

        f.expects("S21", "a sequencer names the unreadable note", names_it, RECOVERY_S)
        f.halts(THROTTLED_S, health=False)
        f.undo.pop()()
        f.expects("S21", "the log goes on by itself", lambda: f.trading.commit_without(f.probe_rng, away), RECOVERY_S)


def a_former_leaders_note_is_throttled_while_only_the_store_could_vouch(f: Faults) -> None:
    """The note is the oldest that counts, but the sequencers cannot know that without reading it."""

    def two_have_noted() -> bool:
        with contextlib.suppress(FileNotFoundError):  # The leader has just replaced one.
            return len(_latest_notes(f)) > 1

    f.goes_on(2)
    f.kill(f.roles()[0])
    f.expects("S21", "two leaders have left a note", two_have_noted, RECOVERY_S)
    f.recover()
    _throttle_a_note(f, 0)


def the_last_note_is_throttled_while_only_the_store_could_vouch(f: Faults) -> None:
    """The one before it is readable, and recent enough to vouch if it were the last."""
    _throttle_a_note(f, -1)


EPISODES = [
    backups_are_throttled_while_a_participant_restores,
    a_former_leaders_note_is_throttled_while_only_the_store_could_vouch,
    the_last_note_is_throttled_while_only_the_store_could_vouch,
]
