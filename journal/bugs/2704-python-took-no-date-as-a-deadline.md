# 2704: Python took no date as a deadline

**Found by** an independent, model-run test of a custodian's week.

**How it showed.** `instruct` and `coordinate` raised `TypeError` for a `date` or a `datetime` as `settle_by`.

**Cause.** `_hand_in` did not call `span_of`.

**Fix.** It does.

**Test.** `test_a_date_or_a_time_is_the_deadline_of_an_instruction_and_a_coordination` failed before, and passes. The tester's script holds.

**Cost.** None.
