# Bug 108: `resume-log` preferred an old disk to real ones

**How it showed.** The sequencers halted on old copies, and two real disks were put back. The log went on from the old disk that was left, and overwrote them
(`checks/breaches/108-disk-put-back-is-given-up.py`).

**What caused it.** The old disks had held an election before they halted. Raft's empty entry had a higher term than anything on the real disks, and the best log was chosen by term.

**How it was fixed.** The best log is the one with the latest entry that a leader has stamped, and the replicas' marks name only such entries. A halted replica forgets that the empty entries at its end were
committed, as a restart would, so that Raft can replace them. A disk that is put back while the old ones still wait for a witness remembers later commits than their log has, and halts them.

**Which test shows it.** `real_disks_that_are_put_back_are_preferred_to_old_ones_that_have_held_an_election`, in the sequencer's crate, with one, two and three disks, and with the object store there or away.
It failed before the fix, and the script now holds.

**What it cost.** The replicas' answers to each other are longer.

At `f7c0899` the script once could not finish. The offset rose by 52 ms between the dry run and the order, so the order was refused, and nothing was given up. That is [bug 142](142-the-offset-rose-after-the-dry-run.md).
