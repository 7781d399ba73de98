# 871: `--settle-by` passed over a time's zone

**How it showed.** It was found by reading, and then in a test. `--settle-by 2127-03-01T16:00:00.000+02:00` was accepted. It was read as 16:00 in UTC, so the instruction could have settled for two hours after the time that its party had given.

**What caused it.** The library's parser refuses another zone after whole seconds, but after a fraction it takes any `+hh:mm` for `+00:00`.

**How it was fixed.** The command line refuses every zone but `Z` and `+00:00` (`time_in_utc` in `harbourline/src/calls/order.rs`). A time without one is still in UTC, which `--help` now says. No other input is read by that parser.

**Which test shows it.** `a_settle_by_time_in_another_zone_is_not_taken_for_utc` in `harbourline/tests/api/command_line.rs` failed without the fix.

**What it cost.** Nothing.
