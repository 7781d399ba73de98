# 4465: an exact read omits an emptied account of lots

**Who found it.** A model's reading of the fix of bug 2303, which leaves it.

**How it showed.** An account lost its last lot under format 5, that history was pruned, and it was used again. A read between the two, `with_emptied`, omits it. One try on real processes did not show it.

**Why it stays.** No fix exists for an account that is used again before the upgrade: its rows are those of one that was first used then. For a later use, an old row of holdings could be taken as a first use. That has not been tried.

**Which test shows it.** `an_account_that_had_only_lots_under_format_5_stays_listed_as_emptied`, which is expected to fail. It deletes the rows itself.
