# 10611: a book that was not all funded settled ever more slowly

**Who found it.** An independent test of the limits.

**How it showed.** 70,000 purchases fell due with cash for 49,000. The rate fell from 2,000 a second to about 300.

**The cause.** While the cash does not cover every contender, each vote looks for those ahead of it. That scan was bounded in live rows, and crossed the tombstones of all that had settled.

**The fix.** The core keeps the first contenders of each lane that a vote has asked about in memory, so it crosses each tombstone once. Keeping only the lane's first live place would not do: one contender whose seller is not ready stays first, and the tombstones lie behind it.

**What it cost.** Up to 65,536 places in memory. No row or vote changes.

**Which tests show it.** Script 10611. `those_ahead_are_the_tables_however_few_are_cached` checks that the cache changes no answer.

**Measured,** on four cores of a very busy machine. The 49,000 settled in 22, 43 and 46 s. A profile of a fourth run had no function above 5%. No Rust test counts tombstones.
