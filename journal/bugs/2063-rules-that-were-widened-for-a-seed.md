# 2063: rules of the simulator that were widened for a seed

**Who found it.** A reading of the journal.

| rule | verdict |
| --- | --- |
| 953 | Narrowed. Only an instruction whose time ended before the upgrade from format 4 may leave another waiting. Whole runs were left out before |
| 1142 | Narrowed. A replica may end only for an entry that holds a submission, as in the product |
| 1331 | Unchanged. With exactly half of the disks empty and another old, the replicas see what they must survive. A witness's knowledge still binds them |
| 1334 | The check beside it, on what was due to be archived, gave way after any fork. Both now give way only as far back as the fork |
| 1411 | Narrowed. A ring is excused only if the party of which nothing is shown has itself passed its deadline |
| a match that is undone after a lost log | Narrowed. Any offer that was made before the cut and cancelled after it was an excuse. Now the lost history must have shown that very offer as cancelled, and each frees one opposite offer at most |

The last is still wider than at `85bf3a9d`, which had no such case: a confirmed cancellation now outlasts the loss of the log, even if the resumed log matches the offer.

**Which test shows it.** `a_tail_that_comes_back_may_end_a_replica_only_if_it_missed_a_cold_start` has the empty entry. The other rules have no test of their own, and no second reader yet.

**Since then** the rule for 1142 and that test have been deleted. A cold start is [one unanimous election](../a-cold-start-is-one-election.md), and no tail may end a replica.
