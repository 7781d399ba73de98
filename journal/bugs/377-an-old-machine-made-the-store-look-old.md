# Bug 377: a replica's old machine made the object store look like an older copy

**How it showed.** In 2 of some 500 simulated runs in which a sequencer was moved while its old machine still ran, the new process said `WRONG_OBJECT_STORE` for good, and archived nothing until it was restarted.

**What caused it.** A writer takes a store for an older copy if the last mark that it saw of its own has gone. Both processes wrote marks under one number, and each keeps only the highest two.

**How it was fixed.** The mark may have gone if there is a higher one under that number which this process has not set out to write. No older copy can have such a mark by itself, since marks only rise.

**Which test shows it.** `a_mark_that_the_writers_old_machine_has_tidied_away_does_not_make_an_older_copy` in `shell/src/objects/label.rs` failed without the fix.

**What it cost.** If a second process with the same number writes to an older copy, this one check no longer tells the first. The other writers' marks still do.

**A second reading**, of the code alone, found only the case under the cost. The second process can also be an earlier run that wrote its mark just as the copy was swapped in, until the present run's mark has passed that one.
