# 10005: a stale amendment undid a later instruction's deadline or priority

**Who found it.** An independent, model-run test of the participant's core, on real processes.

**How it showed.** A coordinator read its coordination, and sent an amendment that was slow on its way. Meanwhile it instructed, with 3 s to settle. The amendment then extended the payment to an hour. In the second case it made a high payment low.

**The cause.** A second role took a revision only if it came with a hold, and `as_of` was compared with the first of the two roles.

**The fix.** From format 8, a second role that changes the deadline, the hold or the priority takes a revision. See [one function for a row's terms](../one-function-for-terms.md).

That alone left a third case. An instruction with a later deadline than its coordination changes nothing, and a stale extension could still pass that deadline. So `as_of` must also cover a role whose own deadline or priority the amendment would undo.

**The third case by revision.** An amendment that gave only `if_revision`, or that was already on its way to the log, still passed a role which had taken none. Such a caller names nothing but the revision, so the status must differ in that, and every second role now counts as one.

| option | verdict |
| --- | --- |
| Store the revision when the role is filed | It is among the controls, and a row with controls sends a release to itself and waits for the others' dates. Every trade whose roles come apart would pay |
| Refuse an extension that has no `as_of` if the roles came apart | It refuses callers that have seen both |
| **Count it from the two roles' rows, and store it when the row is amended or ends** | Chosen. An open row stays plain |

A caller that names the revision before such a role is refused only if it would undo that role, just as with `as_of`. So a release or a hold that was decided between the two roles goes through as before.

**What it cost.** A program that gives both roles apart must read the revision after the second, before it extends. Such a trade reads three more rows when it ends, and its last row has controls. One that gives both roles in one call pays nothing. That was not timed.

**Which tests show it.** Both scripts 10005, `an_amendment_that_was_decided_before_the_second_role_undoes_nothing_of_it`, `a_coordination_that_changes_nothing_stops_no_amendment_that_keeps_within_its_deadline` and `an_extension_that_is_on_its_way_does_not_pass_a_second_role_but_a_hold_does`.
