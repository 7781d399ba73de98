# 4202: a repeated grant without a total refills it

**Who found it.** An independent, model-run test of the fixes to trading.

**How it showed.** The same `mandate grant --limit 50` was run twice between two grants with a total. The second run gave the mandate a new expiry, so the total could be used again.

**The cause.** The command sees no count in the listing of a mandate without a total, so it takes the second run for a renewal.

**The fix.** [The count no longer hangs on the expiry](../a-mandates-count.md), and the node chooses one that a grant leaves out.
The same test found that the fix of 4021 let a new total last as long as the mandate that it replaced, even a year. It now lasts a day at most.

**Which tests show it.** `a_grant_without_an_expiry_keeps_that_of_a_count_however_often_it_leaves_the_total_out`, and its script.

**The cost.** A total is refilled only with `renew`.
