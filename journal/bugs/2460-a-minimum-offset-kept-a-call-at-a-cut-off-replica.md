# 2460: a minimum offset kept a call at a replica that was cut off

**Who found it.** An independent, model-run test of the clients.

**How it showed.** A cancellation with `--min-offset` waited out its whole timeout at such a replica, although the twin was well.

**The cause.** The wait for a minimum offset had no end.

**The fix.** It ends with `NOT_READY` once the node's offset has stood still for 3 s, as the calls that wait for the log do, and the libraries move on.

**Which test shows it.** `a_replica_that_hears_nothing_gives_up_on_a_minimum_offset` in `harbourline/tests/api/retractions.rs`.

**What it cost.** A read that waits through an outage of the sequencers must be retried.
