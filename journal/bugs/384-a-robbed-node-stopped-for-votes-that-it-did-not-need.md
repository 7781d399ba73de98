# 384: a robbed node stopped for votes that it did not need

**How it showed.** It was found by reading the fix of [383](383-a-robbed-node-asked-for-too-late-a-backup.md), and then shown in a test of the core. The log had a node's votes up to a stolen commit, and had lost some of the next 5 s, as when the mediator's share
of an archived segment is damaged. The node demanded a backup that has the commit. It has made none, so by reading it would have waited with `ARCHIVE_GAP`.

**What caused it.** A node reads its votes up to 5 s ahead, and took a failure anywhere in that stretch for the loss of those that it needed.

**How it was fixed.** It then reads once more, only as far as the commit (`reading_ahead` in `participant/src/core/theft.rs`).

**Which test shows it.** `a_node_needs_none_of_its_votes_from_after_the_stolen_commit` in `simulator/tests/hostile/thieves.rs` failed without the fix.

**What it cost.** One more read, when the first has failed.

**A second reader** went through a second read that fails too, one that is interrupted, and several stolen commits in one batch. By reading, what is kept always covers just the offsets that were read, and nothing more was found.

**On real processes**, `a_robbed_node_goes_on_though_the_votes_that_follow_the_commit_are_damaged` in `harbourline/tests/hostile/thief.rs` damages the later segments. Without the fix the node never became ready, and with it the node shows the commit.
