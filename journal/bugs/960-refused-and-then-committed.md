# Bug 960: `REFUSED`, and then committed

**How it showed.** A `Coordinate` without an expiry was held up for ten seconds on its way to one replica. The twin refused the retry after 30 s. The first call had got its own 30 s on arrival, and committed.

**What caused it.** The node waited out any expiry that an earlier call could have been given, and then a read barrier. That assumed that an earlier call had *arrived* earlier.

**What was considered.**

| option | verdict |
| --- | --- |
| Wait longer | No wait bounds the network |
| Never refuse such a call | It is true, but a program that retries until it has an outcome would never stop |
| Record every refusal | Each would cost a message just when the ledger is overloaded. It would also end the documented retry with a later expiry, on which the fix of [201](201-a-repeat-said-refused-of-a-commit.md) relies |
| Record the refusal of a call without an expiry | Chosen |

**How it was fixed.** A notice of the refusal takes the barrier's place, so it costs no further message. It has the once-tag of the request or instruction that it rules out. A twin either has the notice in its snapshot, or sends within the sequencer's window for that tag, so only one of the two is sequenced. No vote depends on the row.
A coordination with a settle-by time has another tag, so the core takes whichever comes first. Under format 4 the node says `UNAVAILABLE`.

**What is left.** A refusal at an expiry that the caller gave still speaks only for sends with that expiry or an earlier one, as docs/api.md says.

**Which test shows it.** `a_call_without_an_expiry_that_was_refused_never_commits` failed without the fix.
