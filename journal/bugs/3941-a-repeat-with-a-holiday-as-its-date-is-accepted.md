# 3941: an instruction for a holiday passed for a repeat

**Who found it.** An independent, model-run test of the latest fixes.

**How it showed.** An instruction stood for a Monday. Another under its `TxId` named the Saturday before, and was answered as accepted.

**The cause.** The fix of 3629 took an unlisted date for a former business day even if the state knew the first instruction.

**The fix.** An unlisted date gets that benefit only if the state knows no other instruction under the `TxId`.

**Which test shows it.** `a_holiday_before_an_instructions_date_is_no_repeat_of_it`. Only the script was run without the fix.

**What it cost.** Nothing.

**With a new state.** A holiday no longer claims the next business day's opening if that comes after it. `a_holiday_never_had_an_opening_that_comes_after_it` failed without that.

**What is left.** If Monday opens on Friday evening, a new state still takes the Saturday for a repeat, and answers with the true status. The offer is then the same as one for a Saturday whose opening Monday has taken over (argued).

What is left is now bug 4472.
