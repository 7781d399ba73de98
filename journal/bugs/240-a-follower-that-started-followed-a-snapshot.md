# Bug 240: a follower that had just started followed a leader that was put back

**How it showed.** In seed 2964 of the storm with snapshots, a leader that had been put back committed a new entry with a follower that had just started. The replica that held the commit of that id ended with `LOG_FORKED`.

**What caused it.** The fix for [121](121-a-snapshot-with-memory-votes-at-once.md) took the restart rule for a check of the leader. But its floor only holds back votes, and goes by ids, which such a leader uses again.

**How it was fixed.** A replica that has started takes nothing from a leader for which it has not voted, until enough others have shown that leader their logs.

**Which test shows it.** `a_leader_that_runs_on_from_a_snapshot_commits_nothing_with_a_follower_that_has_just_started`, in the sequencer's crate, failed before the fix.

**What it cost.** A follower rejoins two round trips later. If the third replica is lost within that time, there is an election, which may need a witness.

**The changed tests.** A second reader found that one had become weaker. In `a_leaders_word_commits_nothing_of_another_term` (`consensus/tests.rs`), the leader's word came before the readmission and was dropped, so the test passed with the check of the term taken out.
The follower is now readmitted first, and the test was seen to fail without that check. The change to `snapshots.rs` is as strict: it restarts a replica that the storm may already have started, and every assertion stays.

**A second reading** of the fix found nothing. In 1,600 storms with restarts amid ordinary faults, every follower was readmitted in the end.
