# 3227: a repeat was refused on a new holiday

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** Governance made a date a holiday. The same `offer` command then got `INVALID_REQUEST`, though the offer stood.

**The cause.** The date was refused before the node was asked for the reference.

**The fix.** For a date that is not listed, the command line and Python ask for the offer or the instruction. If its time lies where that day was, they repeat it with that time, and the node compares the rest.

**Which test shows it.** `a_repeat_may_name_a_date_that_has_become_a_holiday_and_a_new_call_may_not` failed without the fix.

**What it cost.** Nothing.

**What was left.** A token that may not read still got the refusal. From format 7 [the date goes to the node](../a-date-is-stored-as-a-date.md), which looks for a repeat before it checks the day, and no client reads anything. `a_token_that_may_not_read_repeats_a_date_that_has_become_a_holiday_and_a_bare_span` shows it.
