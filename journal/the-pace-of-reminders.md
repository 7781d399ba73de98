# The pace of reminders

**The problem.** A node keeps a row for each cancellation, expiry and freeze that it owes another, and sends the first few in each round. It did not remember what it had sent, so every round repeated whatever had not come back.
A small round was therefore slow ([12001](bugs/12001-an-issuers-openings-came-half-a-minute-late.md), [12002](bugs/12002-a-cancellation-waited-behind-cancelled-offers.md)), and a large one filled the outbox with copies ([10601](bugs/10601-expiries-for-a-silent-member-shut-out-instructions.md)).

**The decision.** `participant/src/core/instruction/pace.rs` remembers the tags that are on their way, for a second. One window of 256 rows then serves every kind, and a silent member gets a trickle. It is only memory, so nothing stored or replayed changes.

The other options were argued from the code, and none was built.

| option | why not |
| --- | --- |
| Only raise the rounds to 256 | That is 10601, for cancellations too, and those are urgent |
| Put many rows in one notice | A node reads two notices of an envelope, so it needs a new kind. It would go faster than 5,000 rows a second, and is the next step if that is too few |
| Owe nothing for an offer that never matched | The receiver may have paired it, and the issuer may be shown its release. It would also leave the states of holdings as slow as they were |
| Bound a round over all members | The first member's rows would then keep the others' waiting |

Revocations and events were left as they were. Each round has one message for a grantor or a member, however many rows that carries.
