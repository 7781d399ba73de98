# Bug 990: beyond capacity, next to nothing committed in time

**How it showed.** Offered 1.5 to 4 times its capacity, a ledger went on committing, but nearly every trade took over a second. The busiest member was starved, and the lead moved.

**What caused it.** Only single readers had paces, so all queues filled together. Each node refused other sides of the trades, and retries took what room there was.

**What was done.** [Admission levels](../admission-levels.md). That entry also says how far real nodes still are from the target.

**Which test shows it.** `far_beyond_capacity_goodput_holds_shares_follow_the_offers_and_the_sides_agree`, in `sequencer/src/tests/levels.rs`.

**The script was later run with enough cores,** on a busy machine. [It held once and broke once](../a-stall-is-no-overload.md#the-scripts-on-a-busy-machine).
