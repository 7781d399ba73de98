# 4461: a change failed as unknown while one of its tries was still out

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** The release of bug 4320 failed with `UNKNOWN_OFFER`, which says that nothing changed, and later took effect.

**The cause.** The three libraries took `UNKNOWN_OFFER` and `UNKNOWN_INSTRUCTION` to speak for every try.

**The fix.** After a try that may be out, they fail with `UNAVAILABLE`, and the message names the last code.

**Which test shows it.** `an_unknown_subject_says_nothing_of_a_try_that_is_still_on_its_way` and `unknownInstructionSaysNothingOfAnEarlierTry`. Python has the same change, and no test of it.

**The cost.** Such a call has to be made once more to learn that there is no such offer.
