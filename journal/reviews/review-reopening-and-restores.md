# Reopening after a resumed log, and quicker restores

This is a model's reading of `9eb27c2a` and `11a534ce..f75aa97e`, by a reader who wrote none of it. **Nothing was run.** It found no loss and no wrong answer.

| part | what was checked | finding |
| --- | --- | --- |
| Every account is frozen (8201) | An unset main account counts as opened at offset 0, and the fast path is off once there is a ticket. Owner and issuer each bar a debit for themselves. `*` lifts no freeze that the log has, and needs the latest ticket | Sound |
| The same, for users | A bank that uses only ISO 20022 has no message for `*` | It needs the command line once after a resumption |
| Readiness near the head (8902) | `has_joined` is set only with a whole store, and within 1 s of the head | A node that restarts under a load at which it stays more than 1 s behind never reports ready. During a restore, readiness follows the lag up and down |
| The scout (5002) | The rescan asks again if its start has moved beyond the page, and is freed when the store is whole | Sound. A page that always fails holds the rescan until then |
| Tables that are absent, without a lock | Flags only go from absent to present, after the file is synced | Sound |
| Six tables at once | A part is `Sound` only once it has been read back, and a store without unique names keeps to one | Sound |
| The exchange's moved test | Its assertion is kept, beside new cases | As strict |

**Not read:** the simulator's changes, the audit of verdicts, and the test of the console.
