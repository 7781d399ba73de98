# 483: a damaged journal of revocations passed for whole

**How it showed.** It was found by reading the fix of [481](481-a-restart-hid-that-both-records-were-lost.md), and then shown in tests of the journal. With one wrong bit, or with a damaged last line and a restart, it lacked a cancellation and still said that it was whole.
A node that had also lost its copies in the object store would then, by reading, have withdrawn nothing after `resume-log`.

**What caused it.** A line had no checksum, so a wrong digit could make it another retraction. And a line that could not be read was taken to be earlier than the next. But after a start a node reads some of the log again, and appends those retractions again.

**How it was fixed.** Each line has a checksum, and an offset that no earlier line exceeds, which is at least the head of the log when the node connected (`participant/src/node/retractions.rs`).

**Which test shows it.** `no_wrong_bit_passes_for_a_whole_journal` and `a_retraction_that_is_read_again_does_not_vouch_for_a_later_one_that_is_damaged`, in that file, each failed without its part of the fix.

**What it cost.** The journal has another format, in version 3, and each line is 33 bytes longer.

**A second reader** went through a torn line, a lost first line and a crash while the files change places, by reading, and found no damaged journal that passes for whole. A sound one could lack a revocation, which is [701](701-a-revocation-was-stored-before-it-was-journalled.md).
