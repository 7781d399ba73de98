# 2003: a hole in the middle of the archive raises no alarm

**This bug is open.** It was a lead, from the entry for [850](850-deleting-before-the-marker-looks-like-a-gap.md).

**How it shows.** A segment is deleted from the middle of the archive, while a member's backups keep it from being pruned. `ARCHIVE_GAP` is raised only once pruning gets there.
That member loses nothing unless it needs those envelopes before its next backup.

**The cause.** Pruning looks only at the oldest segment while nothing can go. A segment's name says where it begins and not where it ends, so a listing shows no hole.

**What would fix it.** A patrol that opens a few segments in each round, and keeps its place. A gap's marker would then have to stand in the middle, where today it means that all before it is gone. That was not built, for want of time.

**Which test shows it.** `a_segment_that_vanishes_from_the_middle_of_the_archive_raises_an_alarm` is expected to fail.
The lead's other two cases were not tried: a loss beside a pruning that was cut short, and an older copy of the store that a node accepts as it starts.
