# 9903: a day that was moved at the last minute took quadratic time

**Who found it.** [A model-run test](../reviews/review-the-upgrade-and-every-script.md#large-books), which timed what was left of [5000](5000-moving-a-day-stalled-a-member-with-a-large-book.md). No release had it.

**How it showed.** Governance extended a day 2 s before its close. A member with 100,000 offers for that day took 32 s of processor time over it, and a profile had 72% of that in scans.

**The cause.** Once time was up, pages of 64 rows followed each other within one batch. Each page is a scan, and a scan looks at all that the batch has written so far.

**The fix.** The rest is then one page. The member still stalls, for a time that is linear in its book.

**Which test shows it.** `a_day_that_is_moved_at_the_last_moment_takes_no_scan_for_each_page`. Without the fix it counted 81 scans for 2,500 offers.
