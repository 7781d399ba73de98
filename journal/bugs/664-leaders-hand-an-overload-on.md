# Bug 664: leaders that followed each other quickly kept an overload alive

**How it showed.** It was found by attacking the fix of [bug 293](293-a-slow-leader-passed-for-overload.md). On the cores, an overload of two seconds was still being marked 25 s after its last sign, when the test stopped killing leaders. Trades would have been told `OVERLOADED_UNTIL_DEADLINE` all that time.

**What caused it.** A new leader takes the log's last mark for a fresh sign, and marks it again. If it was lost within about 2 s, the next did the same with that mark.

**How it was fixed.** A mark that a leader makes in its first second, and that names nothing new, does not count as a sighting. A new leader goes by the last sighting (`sequencer/src/replica/history.rs`). At first it allowed 11 s after that, which was [bug 603](603-elections-prolong-an-overload.md).

**Which test shows it.** `leaders_that_follow_each_other_quickly_do_not_keep_an_overload_alive`, in `sequencer/src/tests/overload.rs`.

**What it cost.** If no leader lasts a second under a true overload, it is marked only from what members tell the replicas.

**A second reader** found no fault, by reading. A replica that begins its history in the middle of an epoch can take an inherited mark for a sighting, which only happens once. The test was seen to fail with the fix taken out.
