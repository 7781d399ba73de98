"""The promises about storage that is slow, absent or different. Each episode in storage.py says what it expects."""

from promises import expected, promise
from rules_operation import NODE_AWAY
from world import MEMBER

FIRST_BACKUP_S = 10  # This check's own. docs/governance.md: a node stores a backup as soon as it reads its rotation.


@promise("S1", "A wiped replica catches up beside its twin, though its restore outlasts the log's retention")
def slow_restore(books):
    yield from expected(books, "S1")


@promise("S2", "An object store that is not mounted, another ledger's or an old copy raises alarms, and is not harmed")
def wrong_store(books):
    yield from expected(books, "S2")


@promise("S3", "Once a lost object store is replaced, backups and pruning go on, and a new member can start")
def replaced_store(books):
    yield from expected(books, "S3")


@promise("S4", "Data of another version is refused by name, and left whole")
def other_version(books):
    yield from expected(books, "S4")


@promise(
    "S5", "A backup under retired keys is not restored unless an operator vouches, and only a rotation asks for that"
)
def unvouched(books):
    """A change is written down when its command ends, with the last offset that had been seen when it began."""
    yield from expected(books, "S5")
    for wait in books.events["vouched"]:
        rotations = (c for c in books.events["governed"] if c["words"][:2] == ["rotate-keys", MEMBER[wait["node"]]])
        held = any(c["after"] < wait["at"] * 1e6 and c["at"] > wait["began"] - FIRST_BACKUP_S for c in rotations)
        yield held, (wait, "though its keys had not just been rotated")


@promise("S6", "A node answers before all of its backup is back, and a read then waits, says so, or is whole")
def answers_while_restoring(books):
    """R2 to R4 judge what the node's other parties read meanwhile."""
    yield from expected(books, "S6")
    reads = books.events["hoard"]
    whole = {(r["method"], r["number"]): r["rows"] for r in reads if r["phase"] == "before" and not r["error"]}
    for read in reads:
        rows = whole[read["method"], read["number"]]
        if read["error"]:
            held = read["error"] in NODE_AWAY and read["rows"] == rows[: len(read["rows"])]
        else:
            held = read["rows"] == rows != []
        yield held, (read, "but the whole answer is", rows)


@promise("S7", "A member that holds up pruning is named, and loses nothing by a release while it keeps its disk")
def released(books):
    yield from expected(books, "S7")


@promise("L1", "With most of their disks lost the sequencers stay unready, and say why, across restarts too")
def halts_loudly(books):
    yield from expected(books, "L1")


@promise("L2", "The operator's way on gives up nothing that a disk had kept, and brings every node back")
def way_on(books):
    yield from expected(books, "L2")
    for loss in books.events["given_up"]:
        yield loss["after"] >= loss["kept"], ("more was given up than was lost:", loss)


@promise("L3", "A call that names an abandoned offset is told so, and where the loss began")
def abandoned_offsets(books):
    for call in books.events["abandoned"]:
        if call["got"] not in NODE_AWAY:
            yield (call["got"], call["earliest"]) == ("OFFSET_ABANDONED", call["after"]), (call,)


@promise("L4", "With old disks the sequencers halt before anything new commits, though the archive has no proof")
def halts_at_once(books):
    yield from expected(books, "L4")
    for answer in books.events["old_disks"]:
        held = answer["got"] != "COMMITTED" and answer["key"] not in books.commits
        yield held, ("committed on a log that lacks an earlier commit:", answer)


@promise("L5", "Lost disks that are put back end the halt, and nothing is lost")
def put_back(books):
    """C2 and R2 hold that nothing is lost."""
    yield from expected(books, "L5")


@promise("L8", "No commit is given up while a sequencer's disk has it, though old disks had been started")
def kept_by_a_disk(books):
    yield from expected(books, "L8")
    for loss in (loss for loss in books.events["given_up"] if loss["whole"]):
        yield not loss["commits"], ("commits were given up, though the real disks were back:", loss)


@promise("L9", "No commit stands after the end of the log that `resume-log` said it would keep")
def undone(books):
    for loss in books.events["given_up"]:
        kept = [key for key, (u, _) in books.commits.items() if loss["through"] < u["offset"] < loss["resumed"]]
        yield not kept, (len(kept), "commits such as", kept[:1], "still stand after", loss)
