# Bug 990: beyond capacity, next to nothing committed in time

**How it showed.** Offered 1.5 to 4 times its capacity, a ledger went on committing, but nearly every trade took over a second. The busiest member was starved, and the lead moved.

**What caused it.** Only single readers had paces, so all queues filled together. Each node refused other sides of the trades, and retries took what room there was.

**What was done.** [Admission levels](../admission-levels.md). That entry also says how far real nodes still are from the target.

**Which test shows it.** `far_beyond_capacity_goodput_holds_shares_follow_the_offers_and_the_sides_agree`, in `sequencer/src/tests/levels.rs`.

**The script was later run with enough cores,** on a busy machine. [It held once and broke once](../a-stall-is-no-overload.md#the-scripts-on-a-busy-machine).

## The collapse to nothing

On four shared cores, goodput fell to zero and stayed there, with a fifth of all trades timed out. The leader's metrics showed **no level, beside a delay of a second.**
The overload had cost the leader its lead. The new one took the queue for its election's backlog, and every gap in the starved log renewed that excuse, for up to 10 s.

Now a stall prolongs no excuse of a queue that already stands, and nothing is excused within 3 s of a lasting overload. A new leader learns of one from the log's last mark.
The tests are `an_election_excuses_no_overload_that_was_there_before` and `stalls_that_come_while_a_queue_stands_do_not_prolong_its_excuse`. Without the mark, the first took 6 s and more to recover. The second was not run without its rule.

**The bug stays open,** since goodput is [still far from its target](../a-level-that-holds-still.md#on-real-nodes).
