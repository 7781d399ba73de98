# 2211: a repeat conflicted after its day was extended

**Who found it.** An independent, model-run test of offers, dates and netting, at `85bf3a9d`.

**How it showed.** The same command with `--settle-by DATE` got `ID_CONFLICT` once governance had extended that day.

**The cause.** The node remembered a date's old openings, but not its old closes.

**The fix** (`182f0f99`). It remembers closes too, and a repeat of an offer or an instruction may give any of them. The deadline stays, since it is the party's consent, so the script's offers still expire at the old close.

**Which tests show it.** `a_deadline_stays_when_its_day_is_extended_and_a_repeat_may_give_either_close` in `crates/simulator/tests/dates.rs`. The script 2211 holds.

**What it cost.** A new table, so it holds only for closes that move after `govern upgrade`.
