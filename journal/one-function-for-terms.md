# One function changes an open row's terms

**The problem.** An instruction's deadline, hold and priority were written in four places: by an amendment, by a calendar, by a party's second role, and by a corrected coordination.
Each change must move the timer, take a revision if the party made it, tell the counterparties, and be retimed if it crosses a calendar. The second role did the first, and parts of the second and the last.
That was bugs [10003](bugs/10003-a-trade-settled-before-its-date.md), [10005](bugs/10005-a-stale-amendment-undid-a-second-role.md) and [10002](bugs/10002-a-later-coordinations-deadline-was-not-told.md).

**The decision.** All four now only write what they propose into the row. `change_terms`, in `participant/src/core/instruction/terms.rs`, compares that with what the row had, and does all that follows. What format 7 did for a second role is in `legacy/second_roles.rs`.

The options were argued from the code, and none was timed.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Does every second role take a revision? | Only one that changes something, or that holds. The others are now [counted without a write](bugs/10005-a-stale-amendment-undid-a-second-role.md) | Always. The revision is in the row's controls, and a row with controls sends a release to itself before its attempt. Every trade whose roles come apart would pay a round of the log |
| What then protects a role that changed nothing? | The call compares `as_of` with that role, if the amendment would undo its terms | Always comparing with the later role. A program that instructs, coordinates on the same terms, and then amends as of its first answer would get a conflict for nothing |
| Is a second role's deadline an amended one? | No. Each role's time is kept apart already, and a repeat is compared with that | Setting `first_deadline`. A repeat of the coordination could then give the instruction's time |
| Are the issuers told of it? | No. Only a coordinator has a second role, and its release never leaves its node | |
| Where is a filing retimed? | At the end of its envelope, if the row has controls | Inside `change_terms`. A release in the same envelope would be filed after the extension that voids it |
| What of an instruction that is to fail at once? | Only its timer moves | A revision or a record. It cannot be amended, and its expiry is told to whoever goes by a later one |

**A wrong guess.** We first sent every record that a row with both roles owes ahead of all other work. Receivers of offers and issuers of payments have both roles too, so that would have let a book of them pass admission control. They are left out.

**Another.** A second role at first owed its record at once, even if none had been sent. That cost a message for trades that settle within half a second, and `a_hundredth_attempt_is_no_outcome_at_the_sides_once_the_coordination_has_expired` no longer reached its case. It now owes one only if an earlier one is out.
