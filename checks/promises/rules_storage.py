"""The promises about storage that is slow, absent or different. Each episode in storage.py says what it expects."""

from promises import promise
from rules_operation import NODE_AWAY
from world import MEMBER

LONGEST_RETRY_MS = 10_000  # docs/quotas.md
FIRST_BACKUP_S = 10  # This check's own. docs/governance.md: a node stores a backup as soon as it reads its rotation.


def _expected(books, number):
    for entry in books.events["expected"]:
        if entry["promise"] == number:
            yield entry["took"] is not None, (entry["episode"], "- it never held that", entry["what"], entry["health"])


@promise("S1", "A wiped replica catches up beside its twin, though its restore outlasts the log's retention")
def slow_restore(books):
    yield from _expected(books, "S1")


@promise("S2", "An object store that is not mounted, another ledger's or an old copy raises alarms, and is not harmed")
def wrong_store(books):
    yield from _expected(books, "S2")


@promise("S3", "Once a lost object store is replaced, backups and pruning go on, and a new member can start")
def replaced_store(books):
    yield from _expected(books, "S3")


@promise("S4", "Data of another version is refused by name, and left whole")
def other_version(books):
    yield from _expected(books, "S4")


@promise(
    "S5", "A backup under retired keys is not restored unless an operator vouches, and only a rotation asks for that"
)
def unvouched(books):
    """A change is written down when its command ends, with the last offset that had been seen when it began."""
    yield from _expected(books, "S5")
    for wait in books.events["vouched"]:
        rotations = (c for c in books.events["governed"] if c["words"][:2] == ["rotate-keys", MEMBER[wait["node"]]])
        held = any(c["after"] < wait["at"] * 1e6 and c["at"] > wait["began"] - FIRST_BACKUP_S for c in rotations)
        yield held, (wait, "though its keys had not just been rotated")


@promise("Q1", "A member over its quota is turned away, with a time to retry, and still confirms what others submit")
def quota(books):
    """E2 holds that nothing was sent, and F1 that trades which need the member go on."""
    yield from _expected(books, "Q1")
    lowered = [fault for fault in books.events["fault"] if fault["what"] == "quota lowered"]
    for error in books.events["error"] + books.events["problem"]:
        if error["code"] == "QUOTA_EXCEEDED":
            yield 0 < error["retry_after_ms"] <= LONGEST_RETRY_MS, (error,)
            held = any(MEMBER[error["node"]] in fault["nodes"] and fault["began"] < error["at"] for fault in lowered)
            yield held, (error, "though its member's quota had not been lowered")


@promise("L1", "With most of their disks lost the sequencers stay unready, and say why, across restarts too")
def halts_loudly(books):
    yield from _expected(books, "L1")


@promise("L2", "The operator's way on gives up nothing that a disk had kept, and brings every node back")
def way_on(books):
    yield from _expected(books, "L2")
    for loss in books.events["given_up"]:
        yield loss["after"] >= loss["kept"], ("more was given up than was lost:", loss)


@promise("L3", "A call that names an abandoned offset is told so, and where the loss began")
def abandoned_offsets(books):
    for call in books.events["abandoned"]:
        if call["got"] not in NODE_AWAY:
            yield (call["got"], call["earliest"]) == ("OFFSET_ABANDONED", call["after"]), (call,)
