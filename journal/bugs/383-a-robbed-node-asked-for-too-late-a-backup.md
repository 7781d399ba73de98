# Bug 383: a robbed node on an old disk asked for a backup that need not exist

**How it showed.** It was found by reading the fix of [bug 413](413-a-waiver-for-each-commit.md), and then shown in a test of the core. A node on an old disk met a stolen commit whose votes the log had pruned.
It then demanded a backup that reached 2 s beyond that commit. A quiet member's last backup need reach only its last envelope, so by reading the node would have waited with `ARCHIVE_GAP`, although a sound backup had the commit.

**The cause.** Since that fix a node reads its votes up to 5 s ahead. When they were gone, it took the end of that read for the offset that a backup must reach.

**The fix.** It names the commit's own offset again (`reading_ahead` in `participant/src/core/theft.rs`).

**The test.** `a_node_whose_votes_have_been_pruned_asks_for_no_later_backup_than_the_stolen_commit` in `crates/simulator/tests/hostile/thieves.rs` fails without the fix.

**The cost.** None.

**A second reader** found that the votes which are gone may all be later than the commit, which is [384](384-a-robbed-node-stopped-for-votes-that-it-did-not-need.md).

**On real processes**, `a_robbed_node_on_an_old_disk_restores_its_backup_if_its_votes_are_damaged` in `harbourline/tests/hostile/thief.rs` damages the mediator's share of the commit's segment. Without the fix the node waited with `ARCHIVE_GAP`, and with it the node restores its backup.
