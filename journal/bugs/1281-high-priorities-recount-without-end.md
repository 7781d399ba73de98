# Bug 1281: a high priority filled the log with recounts, and was never released

**How it showed.** Seven of 61 sets of four random scripts of offers never came to rest on the stage. A node sent itself one notice after another.

**What caused it.** An instruction of high priority awaits a turn if its party cannot pay all such instructions in full, as is always so for a part. This one had had its turn, and had left the waitlist. It then had to release again, for example after a key rotation.
The scheduler looked at it without a turn, found that it should queue, and asked for a recount. The core takes a recount for a turn, so it did not queue it, and asked for another look. By the code, plain instructions could meet this too.

**How it was fixed.** The core alone decides who must await a turn. The scheduler treats an instruction that is in no waitlist as having had one (`scheduler/look.rs`). It still notices funds that have gone, and a calendar that has closed.

**A wrong guess.** The first test made a turn fall after an abort, and passed without the fix. A trace of the looks showed the rotation.

**Which test shows it.** `a_high_priority_that_has_had_its_turn_releases_again_after_a_rotation` never ends without the fix.
