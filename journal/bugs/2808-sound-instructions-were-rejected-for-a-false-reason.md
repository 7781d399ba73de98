# 2808: sound instructions were rejected for a false reason

**Who found it.** An independent, model-run test that began from public bug reports.

**How it showed.** UTF-16BE without a mark was said to lack quotes, and a `ValDt` on the day of a settlement time was said to be on another day.

**The cause.** Only a mark told UTF-16, and a date was compared with a time.

**The fix.** XML's first character tells the order of the bytes. `ValDt` may be the day that `SttlmDt` names.

**Which test shows it.** `utf_16_needs_no_mark_and_a_value_date_may_be_the_day_of_a_settlement_time`.

**What it cost.** Nothing.
