# 7401: a moved day showed its old opening again

**Who found it.** [A model's reading](../reviews/review-the-changed-tests-of-format-7.md) of a bound that had been raised from two changes to four.

**How it shows.** Just after an upgrade from format 5, a trade whose day had been brought forward showed the new opening, then the old one, and 8 to 20 ms later the new one.

**The cause.** Every open side sends a first record after the upgrade. A row from before it has an offset and no date until it is retimed, and offers are retimed last. A record that left before that had the old offset alone, which format 7 takes for a time. It replaced an allegement that had already moved.

**The fix.** If its day has moved, a record says which date its offset stood for, and that date's present opening (`snapshot/submissions/side_records.rs`). It no longer depends on how far the retiming has got.

**Which test shows it.** `everything_that_was_stored_is_there_and_open_instructions_settle::from_format_5`, whose bound is two changes again.
