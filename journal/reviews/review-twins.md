# A second reading of primaries, standbys and the precedence of deliveries

It covered `a43a899d`, `be8cf8b2`, `f2be6e8c`, `0a67c8df`, `2020a1f9`, `2061a11e`, `ceabb940` and `c68d40b5`, and the shorter path for an expiring contribution. **It found no loss and no wrong answer.**
The suspicions below were settled by reading the code, and no test was added.

| suspicion | why not |
| --- | --- |
| Earmarks live in memory, so twins could vote differently | Only the making of notices, offers and looks reads them, and the core's steps never do |
| A latecomer that was cancelled comes back when a precedence ends | Leaving a waitlist also leaves the latecomers |
| A refusal that the client now takes as final hides an earlier send | The doubt of every earlier try is noted before the kind of miss is looked at |
| A merge that overlaps the end of a flush replaces the wrong layers | No flush can begin during a merge, and the merge corrects its index by what the flush has removed. A failed flush waits for the merge |
| The early return for an expiring contribution changes the replay of format 4 | Both steps that it skips act only on an open coordination |
| A member is left with no primary | The first session is always the primary, and a lost one is replaced at once |
| A standby raises its member's level by its own delay of 0.4 s | Its scheduler's lag counts only from when it last stood by |

## What is left

- A primary that reads but cannot send costs each follow-up 0.4 s, so an instruction with less time left can expire.
- A standby still counts as overloaded in the log's marks if its API is saturated. That can only turn `EXPIRED` into `OVERLOADED_UNTIL_DEADLINE`.
- A large flush starts a thread, and the node ends if the machine will give it none.

## The changed tests

`store/tests/agreement.rs` now also merges during a flush, which is stricter. `simulator/tests/deliveries.rs` lost only two imports.
