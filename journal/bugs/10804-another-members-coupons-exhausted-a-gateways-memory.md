# 10804: another member's coupons exhausted a gateway's memory

**Who found it.** An independent, model-run test of access and bad input.

**How it showed.** A gateway of 300 parties met 1,500 announcements at its start, and ended under a cap of 1 GiB.

**The cause.** Every party is told of every event, and all of a stretch of the stream went into one transaction. The stream bounds its own batches, but events are not in it.

**The fix.** A stretch ends at the offset of the event with which it has 8,192 such messages. The stream's batches are cut at that offset too.

An offset of their own for events was the first plan. Events could then have been told beyond the gateway's offset, and if the ledger had given those up, no `VOID` would have followed.

**Which test shows it.** `events_are_told_in_bounded_stretches_that_end_with_an_offset`.

**What it cost.** A sync for each 8,192 messages. The list of the events themselves is still held whole. The script now takes 112 MiB, and ten times as many parties took 465 MiB for their first 566,000 messages.
