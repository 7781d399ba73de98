# 2955: an offer that stood was "not accepted" when it was sent again

**Who found it.** An independent, model-run test of the console at `85bf3a9d`.

**How it showed.** The answer to an offer with no last day was lost. After a reload the clerk sent it again, as the page advises, and was told "Not accepted".

**The cause.** The console makes up a deadline of a week from now, so the repeat had another, and got `ID_CONFLICT`.

**The fix.** The review looks the reference up, and a repeat takes the deadline that is on file. If a repeat is refused all the same, the page says that the earlier send may stand.

**Which test shows it.** `an_offer_without_a_last_day_can_be_sent_again_after_a_lost_answer_and_a_reload`.

**What it cost.** Nothing.
