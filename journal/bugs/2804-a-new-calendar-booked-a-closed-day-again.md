# 2804: a new calendar booked a closed day again

**Who found it.** An independent, model-run test of public bug reports, at `85bf3a9d`.

**How it showed.** After a calendar that left out a past day, the next camt.053 booked that day's payment a second time.

**The cause.** A list replaced the whole calendar, and its first day began at midnight in UTC, whatever had closed before.

**The fix** (`182f0f99`). Each node keeps the days that have closed by the offset of the change (`Calendar::followed_by`). `govern set-calendar` refuses to extend one, and before the upgrade it lists them again itself.
Dates before a first calendar keep their statements, as days in UTC.

**What failed.** The first version also moved a close that was given in the past up to the change's offset. `examples/dated.py` closes a day in that way, and waits until the calendar is as it listed it, so that was taken out.

**Which tests show it.** `no_list_changes_a_value_date_or_a_final_statement_or_leaves_a_gap` in `crates/ledger/src/calendar/succession.rs` draws series of calendars. The script 2804 holds.

**What it cost.** A closed day cannot be reopened, and the calendar grows by each day that closes.

**What was left.** These two were read, and not run. An empty list still drops the closed days, since it must mean "always open". A gateway that has read past a close which is then given in the past sends that day's statements only on request.

**From format 7,** [a close in the past is refused](../a-date-that-has-begun-keeps-its-statement.md), so none can miss its statements.
