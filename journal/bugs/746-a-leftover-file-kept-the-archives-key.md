# 746: a file that was left over kept the archive's key from being replaced

**How it showed.** A second reader of [bug 427](427-the-archives-key-cannot-be-replaced.md) found it by reading, and then in a test. `rekey-archive` reported success, and left the stolen key in force.

**What caused it.** The command keeps the new key in `archive-next.key` until it is done, and takes up any that it finds there. The removal of that file was not synced, so a loss of power could bring it back. At the next theft, the command replaced the key with itself.

**How it was fixed.** A file that has the present key is replaced with a new one.

**Which test shows it.** `nor_does_a_file_that_the_last_replacement_has_left_keep_that_key` in `harbourline/tests/hostile/identity.rs` failed without the fix.

**What it cost.** A command that is cut short at its very last step, and is repeated, goes through the archive once more.

**A second reader** found that a file from a still earlier replacement was taken up all the same. That is [bug 748](748-an-older-leftover-brought-a-stolen-key-back.md), whose fix replaces this one.
So it is that fix which the test now depends on. If the file is given its one former name again, the tests of both bugs fail.
