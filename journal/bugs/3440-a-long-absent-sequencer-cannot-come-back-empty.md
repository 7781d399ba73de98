# 3440: a long absent sequencer cannot come back empty

**This bug is open.** An independent test of the fixes to the ordering service found it. It is the cost of the fix of [1330](1330-a-snapshot-misled-an-empty-disk.md), and loses nothing.

**How it shows.** One sequencer of four has been away for long, and a second dies. The first comes back on an empty disk, and waits until the second is back, replaced or retired.

**Why it is left.** Another history gives the three the same inputs. A survivor's memory is copied during the absence, and the other survivor stands still. The first comes back, and has a part in a commit.
The copy is then put back with clocks that do not show it, the second dies, and the first loses its disk. Only the second has the commit.

**What was tried.** `a_snapshot_from_an_earlier_absence_of_a_replica_does_not_mislead_its_empty_disk` builds that history. With the objection lifted, as any cure must lift it, the empty disk rejoined without the commit.

**Which test shows it.** Its script.
