# 10600: an offer without an instruction never named overload

**Who found it.** Two independent, model-run tests under overload, on real processes. The second had its cases as 10202 and 10203. It had been a known issue, untraced.

**How it showed.** Funded offers ended as `EXPIRED`, where instructions in the same position got `OVERLOADED_UNTIL_DEADLINE`.

**The cause.** `MakeOffer` gave `EXPIRED` for any offer that was not in the log by its time. And an unmatched offer to receive has no instruction, whose end alone asked about overload.

**The fix.** The call asks as a trade's does. From format 8, such an offer ends as an instruction would that had waited for its counterparty. See [one rule for why time ran out](../why-time-ran-out.md).

**What it cost.** A few reads for each offer to receive that expires unmatched, which were not timed. A program must expect the other code from `MakeOffer`.

**Which tests show it.** Both scripts 10600, `an_offer_that_overload_has_kept_out_of_the_log_is_told_so` and `an_offer_to_receive_ends_as_an_instruction_does_that_has_waited_for_its_counterparty`.
