# 13402: after a cold start, a release and a grant undid later changes

**Who found it.** An independent test of the fixes.

**How it showed.** All four sequencers were down, and one came back with a wall clock that was 10 s slow. A job's release and grant waited for its line. Over 2 s later the desk's hold and revocation were confirmed, and the job then undid both.

**The cause.** After a cold start the log goes on from a time that all clocks agree has passed. The participant's `LedgerClock` had counted the whole outage, and kept that for 2 to 4 s more. So its `now` was no lower bound on the log's time, as [the moment of a change](../what-a-release-has-seen.md) needs.

**The fix.** A read before a change gets its `now` from `UnbrokenClock`, which forgets all that it knew before a silence of over 0.5 s. The read's barrier ends any such silence. Expiries keep the old clock, which must run on while a node is cut off.
To count from the read's own barrier alone was the other option, and was not built. That lags by each single commit's delay, and so would bring more of [13401](13401-one-slow-answer-made-an-earlier-change-look-later.md) on a busy machine.

**Which tests show it.** The script 13402, and `an_unbroken_clock_counts_no_outage_that_the_log_has_not`.

**What it cost.** Just after a stall, the clock lags by the quickest commit since then, which errs towards a conflict. A halt of under 0.5 s is still counted.
