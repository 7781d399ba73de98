# Bug 185: after `resume-log`, a slow replica deleted the first segment of the new history

**How it showed.** The simulator's disaster seed 10000000095 failed on one commit with "the envelope at … is gone, though no backup of member-2 covers it", and passed again once the dice had shifted.
On that commit, a trace showed the segment being uploaded and then deleted as an abandoned one. The other seeds that were tried, 10,000 on a later commit, did not meet it.

**What caused it.** The first segment of the new history has the same name as the abandoned one that it replaces. Each replica opened that object, saw that it was abandoned, copied it and deleted it.
One that was slow deleted the successor, which another had uploaded and confirmed meanwhile. It could also copy the successor over the evidence.

**How it was fixed.** That name is written over with the new segment, and is never deleted, so replicas that race can only repeat each other's work. The evidence is stored only if the bytes that were read are the abandoned segment's.

**Which test shows it.** `a_replica_that_is_slow_to_set_an_abandoned_segment_aside_never_deletes_its_successor`, in `sequencer/src/tests/damage.rs`, holds one replica up after each of its requests in turn. The seed itself was not rerun with the fix, which was made on a later commit.

**What it cost.** After a resumption, more than one replica may upload that one segment.

**With the fix taken out.** The test fails when that name is deleted as before.
