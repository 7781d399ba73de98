# A second reading of speculation, of one notice for two roles, and of the sequencer's threads

It found one small fault, [1395](../bugs/1395-a-paired-call-outlived-its-token.md), and no loss or wrong outcome.

## On running clusters

Each run had four cores of a busy machine, so its waits say nothing of speed. Every guarantee held in all three.

| Run | Trades offered | Faults | The twins' stores afterwards |
| --- | --- | --- | --- |
| A counterparty, at far more than those cores can take (seed 1242049186) | 160,184 | 16 at random | Equal in every row: 721,413 at the counterparty and 640,054 at the issuer |
| A netted wave and a burst, with 20 s of history (seed 1543348792) | 56,842 | The issuer's twins were killed, paused, wiped and rolled back, and the leader was paused | Not compared, since each prunes by itself. Both had a decider and four helpers at work |
| A counterparty with two bursts (seed 4092846707) | 30,342 | Its twins were killed, wiped and rolled back, and the leader was paused | Equal but for the position, since they were stopped 60 ms apart |

In the first run, 55,515 trades committed, after 16 s in the median, and 113 fundable ones expired. So levels did not keep the queue short where every node lacked processors and faults came every four seconds.

## Speculation

- **Reads.** A read of an absent row is validated like any other. A scan voids its draft, and a comparison with a balance is made again. A helper that so much as looks at the core's memory has its work dropped.
- **A scan does not see the earlier drafts, while a lookup does.** Such a draft is never adopted, so the only danger is a panic on rows that disagree. No rule that a helper reaches asserts anything about what it scans. A new rule must not either.
- **A row that a draft inserts and deletes** leaves no trace in it. The transaction ends the same in each case that was worked through.
- **Verdicts.** A helper reads the pending request from the rows, and the core from memory. The core takes the helper's work only for a commit that it had reserved, and never after a theft.
- **The comparison with a lone core** met no batch, no notice with both roles, no suspension and no upgrade from format 4. A new test mixes those. Thirty seeds passed, and it keeps two.
  It asks that a fifth of the deliveries are adopted, where the others ask a third, since one of its logs gave 32%: a change of the registry voids the rest of a batch.
- **The decider.** Rows are staged before any signal, and the reported offset can only lag. An event waits behind its batch. A rewind drops a waiting event, as it did before, and the new connection brings the epochs again.
- **Filters.** They hold deletions too, are not built while a restore is partial, and are not shared with a run that has fewer tables.

## One notice for two roles

Conflicts, repeats, a recorded refusal and a twin's rival notice all fall back on the two separate filings. A cancellation hurries whichever call is deferred, since both have one subject.
The joint notice's length tells the sequencer no more than the two lengths did. Only the wait for a deferred partner was wrong.

## The sequencer's threads and overload

These were read, and met only the faults above. No flooding member was tried. A connection uses one queue for its whole life, so its order survives the move between threads.
Both queues towards the loop are bounded, and replies are bounded by the core's window. The loop still reads its clock after it takes its inputs, so a late input cannot stretch a lease.
The outbox's running sum for the quota is lowered on both paths by which a submission leaves.

## Changed tests

| Test | Verdict |
| --- | --- |
| `positions_are_imported_once…` | It is as strict. A row that was imported now counts as done in any file, as the manual says. The refusal is still asserted, for another amount, and so is the total. |
| `a_bundle_has_no_log_and_no_secret…` | It is as strict. The holders must still be machines of mediators, of which there are now three, and only for `seed` and `token.key`. |
| `a_loop_that_is_busy_with_short_turns…` | It went from a heavy log to a light one, since a heavy log now moves connections sooner. That left one of the pool's two rules untested, and its author has since written tests of both. |
| `the_gap_follows_the_flow…` | It expects 12 ms for 15, which is the new formula's value. |
| `a_core_that_races_its_helpers…` | It is stricter. It also compares topics and retractions, and requires that work is adopted. |
