# 7402: a ring's batches never reached the log

**Who found it.** The simulator's seed 180000000005, on the work that became `ced24ee0`, before that was rebased. Two other builds of the same hour passed the seed, since any change draws another run.

**How it showed.** After `resume-log`, three offers that form a ring were thawed, and were still open 30 s later. No money moved wrongly. The search closed the ring four times, and no node ever read a batch.

**The cause.** The agent offered a batch to its link once, and dropped it if that was refused. Each loss doubled the trades' rest, so four of them used up the 30 s.

That very run is gone, so we kept the seed's scenario and threw other dice. It has a quota of 100,000 bytes a second. **Of 89 batches, 23 were refused for the quota,** often by a few milliseconds.
That is no chance: a batch is the heaviest message of its proposal, and follows the next heaviest. Questions and releases were dropped in the same way, also while a link had no leader.

**Wrong guesses.** The first entry blamed `resume-log`, the outbox or the leader, since a debugger had seemed to show admission control taking the batches. We suspected a member's share of the backlog of 8 KiB, which a batch nearly fills.
The leader did hold submissions for that share 10,315 times in those runs. But each of the 32 batches of over 3,000 bytes that a link took was sequenced, within 104 ms.

**The fix.** Questions, answers and batches that the link turns away are kept for up to 2 s, and offered again when it says (`netting/unsent.rs`).

**Which test shows it.** `a_ring_settles_although_the_quota_turns_each_message_of_the_search_away_at_first` failed without the fix.
