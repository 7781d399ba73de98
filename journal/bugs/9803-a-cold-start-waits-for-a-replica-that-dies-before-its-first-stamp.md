# 9803: a cold start waits for a replica that dies before its first stamp

**How it shows.** All of four replicas have started, and have won their ballot. Before the first stamp one dies, and another restarts. The log then waits until the dead one is back or retired. Nothing is lost.
The window is about 0.1 s, or as long as the leader waits for a witness. Six go on after the same two faults, since a majority has kept running.

**The cause.** A replica vouches for another's start only once a stamp has confirmed it. So the restart begins [the cold start](../a-cold-start-is-one-election.md) again, and that needs all.

**Why it is not fixed.** The two that kept running have voted, and one of them would have any stamp since, so they could vouch within the fault model. But a real disk that is put back in this window must still outvote old ones, which was bug 4441.
A voucher of a second kind would have to go through `models::ballots` first. That is no small change, and `govern retire-sequencer` ends the wait.

**Which test shows it.** `a_cold_start_that_has_been_won_goes_on_although_one_replica_dies_and_another_restarts` is expected to fail. It also checks the way out, and that the death alone stops nothing.

**A second look, for format 8.** The proposal was that voters which have kept running vouch for a starter, unless its stamp is later than the ballot's. By reading, that turns a wait into a loss, beyond the fault model:
all four start on old copies, one is stopped so that its real disk can be put back, and another restarts on its copy. Today the log waits for the real disk, which saves the commits. With the rule it goes on, as it would had the second not restarted.
That is just what [the changes to restarts](../who-vouches-after-a-restart.md) were not to do, so it was neither modelled nor built. The window is now longer where the leader waits for the mediators, or for an order.
