# Bugs 1140 and 1141: what was left of changed deadlines

Both are of the kind of [952](952-a-changed-deadline-was-ignored.md).

**1140: a span that was longer by up to a third passed for a repeat.** [1110](1110-a-short-extension-passed-for-a-repeat.md) had only narrowed this, since the time left cannot tell a slow call from a shorter span.

| option | verdict |
| --- | --- |
| Send the span to the node, and log and store it | It is exact. But it adds a field to two calls, bytes to the log and a row, and a ledger of format 4 would have to keep guessing. |
| Put the span in the deadline's last digits | Chosen. Offsets count microseconds, and a client's clock is good to a second at best, so those digits carried nothing. Only the clients change. |

The deadline moves back by under 64 ms, to an odd remainder that names the span in milliseconds, modulo 32 s. The time left tells spans apart that differ by more. A date is never odd.
The honest repeat of a slow call, which 1110 refused, is taken again. One case remains: a program that gave an arbitrary offset, and then a span that ends within 31 s of it, is taken to repeat itself once in 64,000 times.
The test tries every span up to 200 s against four first calls.

**1141: a twin took an earlier expiry for a coordination that the other replica held,** and answered `REFUSED` while the first call could still commit.

| option | verdict |
| --- | --- |
| Close the id through the log before refusing, as for a call without an expiry | A client may send a refused id again with a later expiry, and ours does when its clock was behind. |
| Log the expiry of every coordination that waits | It would replace the table in memory, but adds a record to most instructed trades. |
| Log it only at a member that has twins | Chosen. The call is not answered until the log has it, so the log's order decides between two replicas. |

`a_twin_refuses_an_earlier_expiry_than_that_of_a_coordination_which_the_other_holds` shows it. Its timer is new, so a ledger of format 4 keeps the bug until it is upgraded.

**A third case had been listed with these, and is no bug.** `as_issuer` without an instrument gives a party that issues nothing an empty list. That answer is true, and the API of format 4 documents it.
It does not stand for "you cannot know", as in [956](956-empty-answers-that-hid-ignorance.md): a register is of an instrument, and naming another's gives `NOT_ISSUER`. An error would break each back office that reads both listings for every party, as the feed does.
