# 3341: copies from before a ledger's first start went unnoticed

**Who found it.** The author of the fix of [2090](2090-copies-from-before-a-restart-went-unnoticed.md), which left it.

**How it showed.** A trade committed in a ledger's very first second, all died within that second, and most sequencers came back on their disks as `init` had left them. They went on, unless a member that had read the commit was up.

**The cause.** The first start was exempt from the rule that a leader takes no submission until the store has a note of its run.

**The fix.** It no longer is. That had been tried twice, and taken back since it moves the timing of every seeded test. This time four tests failed, and each was traced.

| test | why it failed |
| --- | --- |
| a burst for a reader that lags | A fault of the leader, [3682](3682-a-burst-waited-for-idle-entries.md) |
| a leader that is killed | One follower waited a whole timeout. By reading, the test let the end of a connection overtake its last message, which TCP does not. It now closes a millisecond later, within the same limit |
| restarts into a larger count | The test waited for a submission to be taken while neither count had a majority, and so never made the next restart |
| a snapshot from the middle of the restart rule | The leader had to be asked twice, so the test took the second round for the first |

Seed 7 of the storm with retirements passes, as it did at the second attempt. Its first failure was not traced, since it draws another run now. Its symptom was that of [1192](1192-an-old-copy-of-a-deposed-leader.md).
The same goes for the simulator's seed 58081000516, whose symptom was not kept.

**Which test shows it.** `copies_from_before_the_very_first_start_are_noticed_too` failed without the fix.

**What it cost.** One round trip to the store at a ledger's first start.
