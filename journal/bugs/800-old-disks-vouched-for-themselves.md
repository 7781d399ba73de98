# Bug 800: old disks vouched for themselves by what they archived

**How it showed.** On real processes, the object store was away from before the disks were copied until the sequencers had come back on the copies. The one member that had read further was paused.
The log went on, a confirmed payment was forgotten, and its cash was paid to somebody else. A new, empty store that was accepted with `label-store` had the same effect.

**What caused it.** The store vouches for a log if it knows of a position within 3 s of that log's end. The end of the archive counted as such a position, beside the leaders' notes.
But replicas upload their waiting segments while the leader waits for a witness. So the next look at the store found the old disks' own word.

**How it was fixed.** Only notes vouch, as the documents and the model always had it. A leader writes one only once a witness has vouched for its log. The archive's end can still object.

**Which tests show it.** `old_disks_do_not_vouch_for_themselves_by_what_they_archive`, in `sequencer/src/tests/old_disks.rs`, failed before the fix, and so did `checks/breaches/800-*.py`.

**What it cost.** If all sequencers start after an outage of the store, or on a new store, they now always need every participant's nodes or `resume-log`.

**A second reader** looked for other ways in which old disks could be their own witness, by reading: notes, an order's time, members' positions and the archive's objections. None was found, and none in the note's time of [811](811-a-stalled-log-outdated-the-stores-note.md).
