# Bug 820: a snapshot from the middle of the restart rule went on from old answers

**How it showed.** It was found by reading the fix of [135](135-a-snapshot-that-no-witness-contradicts.md), and then run on the cores. A follower's snapshot was taken when the leader had answered its second round, and the other follower had not.
It later made a commit with the leader, and was put back with both clocks behind as the leader went down. The other follower's answer completed the round, the store's old note vouched for the two, and the commit was lost.

**What caused it.** The only sign was the jump of that follower's clock. Such a jump was ignored during the restart rule, since the first messages after a start may all be late.

**How it was fixed.** A replica that sees such a jump during the rule begins its second round again (`replica.rs`). That is right whether the earlier messages were late or from before a snapshot.

**Which test shows it.** `a_snapshot_from_the_middle_of_the_restart_rule_takes_no_floor_from_old_answers`, in `sequencer/src/tests/reverted.rs`, fails without the fix.

**What it cost.** One more round trip at a start, if a peer's first messages were 0.3 s late.
