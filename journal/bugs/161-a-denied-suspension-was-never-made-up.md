# Bug 161: a suspension that the members had denied was never made up

**How it showed.** It was found by reading the fix of [bug 291](291-time-stays-behind-after-a-suspension.md), and then shown in a test. The members' machines had been suspended for an hour too, and woke with wall clocks that had stood still.
They denied that the hour had passed, and the log went on. Their clocks were then set, but the ledger's time stayed an hour behind every clock for as long as that leader led, so what had expired could still move cash.

**What caused it.** A member said the time only when it dialled, and the leader never asked twice.

**How it was fixed.** A member now tells the leader its wall clock whenever that has moved by a second, and the leader goes on listening after a denial. Time jumps once most of all the participants agree.
Most of those that are up are not enough then, or the few who are left in a partition could confirm wrong clocks.

**Which test shows it.** `lost_time_is_made_up_once_the_members_that_denied_it_have_set_their_clocks`, in `sequencer/src/tests/ordering.rs`, which failed before the fix.

**What it cost.** One small message a second from each node.

**A second reading** found nothing. A denial is not replicated, so after an election the members that are up decide afresh.
That is no bug. They deny it to each new leader, as `wrong_clocks_that_the_members_have_denied_move_no_time_after_an_election` shows. Time jumps only if every sequencer's clock is wrong, and so are those of most members that are up,
which is among the README's limits with or without an election. A denial that outlasted elections would keep time behind for longer after a true suspension, and that is the error by which an expired mandate moves cash.
