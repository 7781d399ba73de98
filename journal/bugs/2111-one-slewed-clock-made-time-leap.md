# Bug 2111: one slewed clock made the ledger's time leap

**Found by** an independent, model-run test of the ordering service, at `85bf3a9d`. A follower's clock was slewed forward by 8 s. When it took over, time leapt 6 s ahead of every clock, and deadlines ended early.

**Cause.** A slew changes the pace of the monotonic clock too, by up to a twelfth, and the count of the log's time could be steered by only a hundredth. A slewed leader had the same fault, with no failover.

**Fix.** Each replica measures how its peers' clocks drift against its own (`replica/time/slew.rs`). If half of those heard have drifted one way for 1.5 s, steering may go further by just that much.
Steering leads only towards the leader's entries or the median clock, so a wrong measurement cannot move time away from both. Faster steering at all times was considered and not built, since late messages would then hold time back.

**Test.** `one_slewed_clock_does_not_move_the_logs_time_whether_it_leads_or_takes_over`, in `sequencer/src/tests/leaps.rs`. Without the fix, a slew of 1 s moved time by 862 ms. With it, every seat stays within 200 ms.

**Cost.** No format changes. What the clock gains before the slew is noticed is steered out at one per cent.
