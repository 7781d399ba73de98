# 4202: a repeated grant without a total refills it

**Who found it.** An independent, model-run test of the fixes to trading.

**How it showed.** The same `mandate grant --limit 50` was run twice between two grants with a total. The second run gave the mandate a new expiry, so the total could be used again.

**The cause.** The command sees no count in the listing of a mandate without a total, so it takes the second run for a renewal.

**The fix.** **This is open.** Keeping every expiry would stop a daily job from renewing a mandate. The listing would have to say that a count is running, which has not been built.
The same test found that the fix of 4021 let a new total last as long as the mandate that it replaced, even a year. It now lasts a day at most.

**Which test shows it.** Its script, which is expected to fail.

**The cost.** None so far.
