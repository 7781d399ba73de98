# 10005: a stale amendment undid a later instruction's deadline or priority

**Who found it.** An independent, model-run test of the participant's core, on real processes.

**How it showed.** A coordinator read its coordination, and sent an amendment that was slow on its way. Meanwhile it instructed, with 3 s to settle. The amendment then extended the payment to an hour. In the second case it made a high payment low.

**The cause.** A second role took a revision only if it came with a hold, and `as_of` was compared with the first of the two roles.

**The fix.** From format 8, a second role that changes the deadline, the hold or the priority takes a revision. See [one function for a row's terms](../one-function-for-terms.md).

That alone left a third case. An instruction with a later deadline than its coordination changes nothing, and a stale extension could still pass that deadline. So `as_of` must also cover a role whose own deadline or priority the amendment would undo.

**What it cost.** A program that gives both roles apart, with different terms, must read the revision after the second. An amendment that gives only `if_revision`, or that is already on its way to the log, still passes a role which took none.

**Which tests show it.** The script 10005, `an_amendment_that_was_decided_before_the_second_role_undoes_nothing_of_it` and `a_coordination_that_cuts_the_deadline_takes_a_revision_and_one_that_does_not_takes_none`.
