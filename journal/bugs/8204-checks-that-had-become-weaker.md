# 8204: checks that had become weaker

**Who found it.** [A reading](../reviews/review-tests-freezes-and-the-bookkeeper.md#weaker) of the changed tests, whose table has each case.

| check | now |
| --- | --- |
| A governor's copies of lost changes: five tests and three scripts | A file stands where each member keeps its copies, so only the governor's can bring a change back. With the governor's deleted too, the script 3241 had still held, and now fails |
| A coordination is in doubt if its instruction is given up after taking it | A unit test on `Table`, with a live and a revoked token. It found [8900](8900-a-coordination-that-had-gone-out-was-told-not-ready.md) |
| No ride on other terms | A unit test on `Table` has the id, the time and the patience |
| The audit of verdicts | It passes over nothing. A note must come after every verdict that it speaks of, unless that has expired |
| The console's "Forget" | Both lists must be gone |

**The lesson.** A second way to the same result weakens every test of the first, without a change to any of them.
