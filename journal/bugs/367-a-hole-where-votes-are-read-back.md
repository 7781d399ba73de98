# Bug 367: a full archive left a hole where a member reads back its votes

**How it showed.** It was found by reading, and then shown in a test. A full archive deleted a segment out of turn that lay between a member's request and its verdict. The member was told that the log is pruned when it read back its own votes,
which it does if it suspects a theft. It could then not have gone past that commit.

**What caused it.** The segment had no envelope or vote of that member, but nothing that is left says so. A later segment names each member's last envelope, and not its last vote.

**How it was fixed.** A segment goes out of turn only if every envelope of the two minutes before it is covered by its recipient's anchor. That is twice the longest decision timeout.
The [reserve](304-full-archive-is-never-pruned.md) now makes room first, so segments seldom go out of turn at all.

**Which test shows it.** `segments_that_go_out_of_turn_leave_no_hole_where_a_member_may_read_back_its_votes`, in `sequencer/src/tests/pruning.rs`. It fails with the two minutes set to nothing, which is the old rule.

**What it cost.** An archive that is full and has lost its reserve has fewer segments to choose from.

**When it was attacked.** A second reader read the rule against a member with several requests open, and against a segment that has only its votes, and found nothing.
