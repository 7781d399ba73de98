# 744: reads that had waited together were all answered together

**How it showed.** A second reader of [bug 425](425-reading-has-no-quota.md) sent 200 reads at once, with a token that may read 5,000 bytes a second. Those that had to wait were answered together, beyond that rate.
A token can have 32,768 calls open, so it could take that many answers beyond its burst.

**What caused it.** A read waited, before it began, for what the caller had read until then. Reads that began together did not wait for each other.

**How it was fixed.** An answer is counted as it is made, and is then held back until those that were counted before it are within the rate (`participant/src/node/service.rs`). That also covers reads that wait for one offset, and streams of updates.

**Which test shows it.** `and_for_what_it_reads_in_many_calls_at_once` in `harbourline/tests/api/quotas.rs` failed without the fix.

**What it cost.** An answer that is held back counts against `unsent_bytes` meanwhile. A caller within its rate waits for nothing.

**A second reader** found no fault by reading. An answer's memory is counted before it waits, and the token is checked again afterwards.
