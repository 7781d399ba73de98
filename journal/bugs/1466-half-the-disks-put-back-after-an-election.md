# Bug 1466: half of the disks were put back after an election, and nothing raised the alarm

**How it showed.** At `f1c3f329`, the simulator's seed 155001463113 never recovered from its disaster. Three disks of four were damaged, and the fourth replica was elected. Two real disks were put back just then.
They kept their later entries, so the leader had no majority. No replica raised `LOG_LOST`, so no operator could resume the log.

**What caused it.** A replica that starts halts the log if too few would follow the greatest one. With an even count it left every log of the same epoch to [the prefix rule](../prefix-rule.md).
But that rule compares only logs that end in one term, and the greatest log now ended in an election.

**How it was fixed.** Such logs are left to the prefix rule only while the greatest has had no election. The change can only halt the log, and `resume-log` then keeps what the real disks have.

**Which tests show it.** `half_of_an_even_count_put_back_after_an_election_among_old_disks_halt_loudly_and_keep_their_commit` is in `sequencer/src/tests/put_back.rs`.
Without the fix it ends worse than the seed did: the resumed log has given up a commit that the real disks had.

**Since then** a cold start has become [one unanimous election](../a-cold-start-is-one-election.md), which keeps the commit with no halt. The test is now `half_of_an_even_count_put_back_after_an_election_among_old_disks_keep_their_commit`.
