# Bug 135: a snapshot loses a commit that no witness in reach knows of (open)

These are the two cases that [121](121-a-snapshot-with-memory-votes-at-once.md) left, and held to be beyond any fix.

**How it showed.** On the cores. One follower misses a commit, which one member reads. The leader and that member go away, and the other follower is put back to a snapshot of its memory. The two followers go on without the commit in two cases:

- The object store was away for the two seconds after the commit, so its last note is recent, but from before it.
- The machine is put back 0.1 s after the commit, so the election passes for an ordinary failover and asks no witness.

The old leader then came back with its disk whole, and served the log without the commit. No alarm was raised while the member stayed away.

**What causes it.** The store vouches with a note that may be up to 3 s old, and an election within 0.6 s needs no witness at all.

**Why it is not a limit.** The argument in 121 is sound as far as it goes: the cores get the same inputs in a harmless run, so they cannot go on in one and stop in the other. It does not show that no fix is possible, for two reasons.

- They could stop in both. If only another replica or every participant's nodes could vouch, the member that read the commit would be waited for. That costs availability, which the fix of 121 already gives up when the store's note is older.
  For the second case, every election by a bare majority would have to wait in that way, which is a far higher price.
- They could be given another input. Many hypervisors change a virtual machine's generation id when they restore a snapshot. A sequencer that looked at it before each vote and acknowledgement could go through the restart rule, on those hypervisors.

**What is left to try.** Both of those. Neither has been tried. Meanwhile, boot a sequencer from a snapshot's disk, and never from its memory.

**Which tests show it.** `a_note_from_just_before_a_commit_does_not_vouch_for_a_snapshot_that_lacks_it` and `a_machine_that_is_put_back_at_once_helps_to_elect_nobody_who_lacks_a_commit`, in `sequencer/src/tests/reverted.rs`, which are expected to fail.
