# 2003: a hole in the middle of the archive raises no alarm

**Who found it.** It was a lead, from the entry for [850](850-deleting-before-the-marker-looks-like-a-gap.md).

**How it shows.** A segment is deleted from the middle of the archive, while a member's backups keep it from being pruned. `ARCHIVE_GAP` is raised only once pruning gets there.
That member loses nothing unless it needs those envelopes before its next backup.

**The cause.** Pruning looks only at the oldest segment while nothing can go. A segment's name says where it begins and not where it ends, so a listing shows no hole.

**The fix.** The leader opens each segment once, and remembers its size and its end. One listing in each round then shows any that is missing or cut short. It uploads one that it still has. Otherwise it names the members whose backups lack an envelope of it, from the second round on.
It writes no marker, so the alarm ends when the segment is put back. Replicas that have just started refuse an older copy of the store that lacks what their disks remember, and name its holes once it is labelled. `replicas_that_have_just_started_refuse_an_older_store_and_name_its_gap_once_it_is_labelled` stages that.

**Which tests show it.** `a_segment_that_vanishes_from_the_middle_of_the_archive_raises_an_alarm` and `a_segment_that_vanishes_while_the_leader_still_has_it_is_stored_again`.
The first replaces an expected failure that deleted a segment which a backup covered. That calls for no alarm, and pruning raises none either.

**What it cost.** One listing a second, and two reads for each new segment. No format changed.

**What it does not find.** Altered bytes within a segment, and the loss of an object in `kept/`, show only when they are read. A loss beside a pruning that a full store cut short looks like that pruning.

**Known issues that it leaves:** [4500](4500-altered-bytes-in-the-archive-raise-no-alarm.md).
