# 7403: a read got an earlier offset than it asked for

**Who found it.** The benchmark's checker, in the first busy run on processes after `ced24ee0`. No release had it.

**How it showed.** 12 reads with `min_offset` were answered from up to 74 ms before that offset, on a starved machine.

**The cause.** [The bookkeeper](../the-bookkeeper.md) made clients' snapshots lag the core by a batch. The wait for an offset still went by the core's position, which the loop reports with the node's health.
I had looked for every reader of the rows, and not for every reader of the position. The simulator's shell finished each batch at once, so it could not see this.

**The fix.** A node reports only as far as it has finished its batches, and the bookkeeper wakes those who wait. That offset is now `State::shown`, which is stored together with the rows.

**Which test shows it.** Any run of `bench` in which a node's batches have 48 envelopes, by the violation `offset_went_back`.
Two runs without the fix, on a starved machine, had 16 and 27. Fifteen runs with it, on quieter machines, had none. The simulator's shell now leaves half of its batches unbooked for up to 10 ms, while calls and reads go on, and compares what is shown with the rows after each (`simulator/src/nodes/bookkeeper.rs`).
With the offset, or the count of 8200, stored when the batch is decided, the seeds of accounts fail at once.
