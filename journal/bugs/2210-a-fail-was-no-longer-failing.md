# 2210: a fail was no longer failing once its day left the calendar

**Who found it.** An independent, model-run test of offers, dates and netting, at `85bf3a9d`.

**How it showed.** An offer that had missed its cut-off lost `failing` when governance listed only the later days.

**The cause.** The first cut-off after its date was looked for in the present list alone.

**The fix** (`182f0f99`). Closed days stay, as for [2804](2804-a-new-calendar-booked-a-closed-day-again.md).

**Which tests show it.** `a_fail_stays_failing_if_a_new_calendar_omits_or_extends_its_closed_day` in `crates/simulator/tests/dates.rs`. The script 2210 holds.

**What it cost.** Nothing more. Days that an earlier release has dropped do not come back.
