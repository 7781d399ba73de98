# Bug 1260: an edited import issued twice

A holder with a wide mandate had a slow node. The issuer killed `import`, added one row, and ran it again a second later. The holder ended with 20 where the file said 10, and the issuer's own row was doubled too.
The new row gave the batch another id, and the accounts still looked unused, since the first trade was undecided. The manual had only asked the user to wait 30 seconds, while a decision may take 60.

The command now has the node catch up, and lists the issuer's trades in flight before it reads the accounts. If one is an import's, it fails with `CONTENDED`.
The node lists only the oldest 50, so the command waits until every trade from before it began is decided. Waiting for an import's trade too would have let two live runs overlap, so it refuses instead.

**What is left.** A trade that has not yet reached the log cannot be seen. That takes two different files started at the same moment, or a run that was killed while the log was halted or overloaded.
The mandates of `--consent` stop both, but not for the issuer's own rows. Closing it needs an issue that the ledger makes conditional on an unused account.

The test is `an_edited_file_issues_nothing_that_a_killed_run_has_in_flight`. Without the fix its second run was not refused, and was still running when the test was stopped after 100 seconds.
