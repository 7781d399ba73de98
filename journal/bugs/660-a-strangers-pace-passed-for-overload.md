# Bug 660: a pace that had held up nothing was given as the reason for a refusal

**How it showed.** It was what [bug 211](211-overload-said-of-a-strangers-quota.md) had left. While any reader had a pace, a trade that was sent late to any node was refused with `OVERLOADED_UNTIL_DEADLINE` in place of `EXPIRED`, although that node had turned nothing away. Nothing moved.

**What caused it.** Every member is told every pace, and a node recorded in the log that it was held to one as soon as it was told.

**How it was fixed.** It records that only from when the pace has stopped some of its work, or the leader has made its work wait for that reader, until the pace ends (`stream/src/door.rs`).
A node that does turn work away is overloaded by the documents' own definition. It cannot know more of a trade that never reached the log, and a call must get the same code as `GetTrade` at either replica.

**Which test shows it.** `a_pace_that_has_held_up_nothing_at_a_node_is_not_why_its_trade_missed_the_log`, in `simulator/tests/overload.rs`.
Two tests there had expected the code of overload for a trade that had never been offered. Each now has that trade turned away first, and asserts what it did.

**What it cost.** A side that comes late to a node which has turned nothing away is told `EXPIRED`, even if the trade's issuer was overloaded.

**A second reader** accepted the two changed tests. They asserted the bug, their assertions are unchanged, and the new test demands the other answer for their old case.
