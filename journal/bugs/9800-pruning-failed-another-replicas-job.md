# 9800: pruning failed another replica's job, which raised `ARCHIVE_FAILING`

**This is open.** The fix below is `f62edd23`, and was taken out with [that of 9801](9801-a-deleted-kept-object-raised-no-alarm.md), along with its test.

**How it showed.** A sequencer that took the uploads over raised the alarm for a moment. Nothing was lost, and the job succeeded a quarter of a second later.

**The cause.** A job reads in several steps, and the leader deletes between them. Four reads took an object that had just gone for a failure of the store:
a segment's directory after its header, a marker in `pruned/` or a checkpoint in `ends/` after its listing, and a segment that had been found, when it was confirmed.
The test met the checkpoint first. The other three are from reading, and which one raised the alarm that was seen is not known.

**The fix.** A segment whose directory is gone is missing. Markers and checkpoints are listed again, as notes already were. A confirmation leaves out a segment only if a marker shows that it was pruned, so a store that has really lost one still fails.
To repeat the whole job would have been shorter, but a marker precedes its deletions, so no count of tries is sure to be enough.

**Which test shows it.** `no_job_fails_because_the_leader_prunes_what_it_is_looking_at` interleaves the requests of two replicas, in 300 seeds.
