# 3629: a new state rejected a repeat whose date was a holiday

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** After a lost state, the repeat of an instruction that stood got `REFE`.

**The cause.** The gateway lacked the fix of 3227.

**The fix.** For a date that is not listed it asks for the offer. If its time lies where that day was, the node judges the repeat.

**Which test shows it.** `a_new_state_takes_a_repeat_whose_date_has_become_a_holiday`.

**What it cost.** Nothing.
