# Bug 132: the real object store passed for an older copy, and halted nobody

A second reading of [290](290-the-real-store-does-not-halt-old-disks.md) found it.

**How it showed.** On the cores, every disk and the object store came back from one snapshot, and the ledger ran on for 35 s. The real store was then put back. The sequencers did not halt.
They called it an older copy, and asked for the other one, which would have hidden the loss for good.

**What caused it.** The branch that went on had archived a segment, and so had raised its marks beyond those of the real store. Nothing is read from a store that is refused. So the fix of 290 held only until the first segment.

**How it was fixed.** A note is authentic wherever it is found. A replica reads the notes of a store that it refuses as an older copy, and holds them against the log as it does a member's position. It still writes nothing there.

**Which test shows it.** `a_real_store_that_is_refused_as_an_older_copy_still_bears_witness`, in `sequencer/src/tests/resumption.rs`, failed before the fix. It also resumes the log, once that store has been accepted.

**What it cost.** While an older copy is in place, each replica lists and reads its notes once a second.

**A second reading** looked for a false halt from the notes of a true older copy, and found none: a note counts only against a head that a majority has confirmed since. It was not run.
