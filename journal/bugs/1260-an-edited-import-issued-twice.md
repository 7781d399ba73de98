# Bug 1260: an edited import issued twice

A holder with a wide mandate had a slow node. The issuer killed `import`, added one row, and ran it again a second later. The holder ended with 20 where the file said 10, and the issuer's own row was doubled too.
The new row gave the batch another id, and the accounts still looked unused, since the first trade was undecided. The manual had only asked the user to wait 30 seconds, while a decision may take 60.

After the first fix, the command has the node catch up, and lists the issuer's trades in flight before it reads the accounts. If one is an import's, it fails with `CONTENDED`.
The node lists only the oldest 50, so the command waits until every trade from before it began is decided. Waiting for an import's trade too would have let two live runs overlap, so it refuses instead.

**That left a window.** A trade that had not yet reached the log could not be seen, so two files that were started together still issued twice.

## The second fix

We had thought that closing it needed a conditional issue in the ledger. The ledger already has a compare-and-swap, which is that an id is taken once. The mistake was to derive ids from the rows, so that rivals never met.
Now each account hashes to one of 32 series of its issuer, whose ids are numbered without gaps. A run finds each series' first free id, reads the accounts, and goes on from that id. Any rival has taken it, and the run stops with `CONTENDED`.
The list of trades in flight is no longer read.

| option | verdict |
| --- | --- |
| One series for an issuer (argued). | A million positions would be 15,625 trades in a row, or 16 minutes at 60 ms each. |
| A trade that takes a lock, before the batches (argued). | A killed run's batch can still arrive after the next run has taken the lock. |
| Ids under a key (argued). | They would hide the count from holders, but two machines with different sealing keys would not meet. |
| 32 series with plain ids (built). | Two live runs may each stop the other in some series. Either then finishes when it is repeated. |

The ids no longer prove a batch done. For an account that has traded since, the command reads the series' legs instead. That also works for an edited file, but only until history is pruned, after which it asks for `--skip-existing`.

`runs_that_begin_together_on_overlapping_files_issue_each_position_once` starts six runs at once. Before the fix, it found positions issued several times. With few accounts it had passed by luck, so it first imports 10,000, which widens the window.
One run each, on four busy cores, imported 100,000 of an issuer's own positions in 3.2 s before and 3.6 s after.

The first fix's test is `an_edited_file_issues_nothing_that_a_killed_run_has_in_flight`. Without the fix its second run was not refused, and was still running when the test was stopped after 100 seconds.
