# Bug 1191: a replica that had just started led by the clocks that it had heard

**How it showed.** With [lost replicas marked out](980-a-lost-site-and-one-more-fault.md), two of 30 simulated runs had the log's time jump by minutes, to a time that some clock had yet to reach.
In the simulator's seed 143000007001, a replica led a second after its restart, and the log was 1.08 s behind the true time.

**What caused it.** A leader that has not seen the log alive in its own run goes by the slowest wall clock that it has heard. Before [the quorum rule](../quorum-rule.md), it had a fresh answer from all.
Now every clock that it has heard may be ahead. And its only reading of a dead replica may be a message that was long on its way, which looks like a slow clock.

The seed fits the second case: nobody led between the restart and the election, and a replica whose links had been cut had just died. That is by elimination from its story. Later builds no longer draw the same run.

**How it was fixed.** An answer that vouches carries the log's time as its sender counts it, and a replica that is rejoining counts on from the latest of those.
Only answers to its open round count, since any other may be of any age. Forgetting the clocks of the skipped replicas would have cured only the second case.

**Which tests show it.** Both are in `sequencer/src/tests/sites.rs`. Without the fix, the time is 600 s ahead in `time_does_not_jump_when_a_new_run_leads_and_every_clock_that_it_hears_is_ahead`,
and 0.65 s behind in `time_does_not_fall_behind_when_a_new_run_leads_and_a_dead_replica_was_last_heard_late`.

**What that left.** The replicas vouch for a moment after a cold start before its first entry reaches them. If the leader died just then, they had no time to tell.
Such a replica now tells the time from which it would go on itself, which is the earliest of all the clocks, since it has heard them all.
Without that, the time is 600 s ahead in `time_does_not_jump_when_a_new_run_leads_after_a_cold_start_that_made_no_entry`.
