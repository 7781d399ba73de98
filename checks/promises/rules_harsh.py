"""The promises about power, elections, time, rotations and disks that stay full. Most need the episodes of harsh.py."""

from promises import expected, promise
from world import MEMBER

LAG_US = 1_000_000  # This check's own. The clients and the sequencers have the same clock.


def confirmed_before(books, cut):
    """The commits of which a client had been told in the last seconds before a loss of power."""
    told = {update["key"] for _, update in books.sightings() if update["status"] == "COMMITTED"}
    return [key for key in told if cut["at"] - 5 < books.first_seen[key] < cut["at"]]


@promise("C13", "A commit that anybody had heard of outlives a loss of power, at some machines or at all")
def outlives_power(books):
    for cut in books.events["power_cut"]:
        for key in confirmed_before(books, cut):
            yield key in books.commits, (key, "was confirmed, and is gone since", cut)


def in_the_air(books, strike):
    return [key for key, trade in books.trades.items() if trade["at"] < strike["at"] < books.first_seen.get(key, 0)]


@promise("C14", "A trade that a second fault meets inside an election ends alike at all of its parties")
def through_an_election(books):
    for strike in (strike for strike in books.events["election"] if strike["leaderless"]):
        for key in in_the_air(books, strike):
            ends = {(update["status"], update["offset"]) for update in books.shown.get(key, {}).values()}
            yield len(ends) <= 1, (key, "ended as", ends, "after", strike)


@promise("N1", "An offset is the time: no trade is stamped with a moment long before it was sent")
def offsets_are_time(books):
    for key, trade in books.trades.items():
        if update := books.outcome(key):
            yield update["requested_at"] > trade["at"] * 1e6 - LAG_US, (key, "was sent at", trade["at"], "but", update)


@promise("G10", "A node that loses its disk after a rotation comes back with no operator", wide=True)
def rotated_and_wiped(books):
    """F4 lets the check vouch for a backup, so that the run can go on. That is right only if the disk was lost first."""
    rotations = [c for c in books.events["governed"] if c["words"][0] == "rotate-keys" and c["offset"]]
    yield from ((True, ()) for _ in rotations)
    for wait in books.events["vouched"]:
        faults = (
            fault for fault in books.events["fault"] if fault["at"] < wait["at"] and wait["node"] in fault["nodes"]
        )
        lost = [
            f.get("died", f["at"])
            for f in faults
            if f["began"] == wait["began"] and f["what"].endswith(" disk") and "own" not in f["what"]
        ]
        own = [c["offset"] / 1e6 for c in rotations if c["words"][1] == MEMBER[wait["node"]]]
        held = lost and any(min(lost) < announced < wait["at"] for announced in own)
        yield held, (wait, "though no rotation came after the loss of its disk")


@promise("G13", "The machine that a sequencer has left counts for nothing, though it was only frozen")
def replaced_while_frozen(books):
    yield from expected(books, "G13")
    for answer in books.events["second_majority"]:
        yield answer["got"] != "COMMITTED", ("one replica and the machine that another had left committed", answer)


@promise("S11", "An archive that has filled its disk is pruned, and trades go on, though nobody makes room")
def full_archive(books):
    yield from expected(books, "S11")
