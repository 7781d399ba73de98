# 4465: an exact read omits an emptied account of lots

**Who found it.** A model's reading of the fix of bug 2303, which leaves it.

**How it showed.** An account lost its last lot under format 5, that history was pruned, and it was used again. A read between the two, `with_emptied`, omits it. One try on real processes did not show it.

**The fix.** Under format 7, the next change to an account that has had only lots notes that it was in use by its change before. That makes every read from the upgrade on exact. For an earlier offset nothing can tell, on a ledger that has been under format 5 and has pruned some history. So a read that would have to guess fails with `HISTORY_PRUNED`, and names the upgrade's offset.

**Which test shows it.** `an_account_that_had_only_lots_under_format_5_is_listed_as_emptied_or_the_read_is_refused`, on a log that format 5 wrote.
