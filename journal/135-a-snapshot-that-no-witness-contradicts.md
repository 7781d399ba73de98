# Bug 135: a snapshot loses a commit that no witness in reach knows of (open in part)

These are the two cases that [121](121-a-snapshot-with-memory-votes-at-once.md) left. Both are fixed wherever a clock or the hypervisor shows what has happened. For the rest, no fix is possible that keeps the promised availability.

**How it showed.** On the cores. One follower misses a commit, which one member reads. The leader and that member go away, and the other follower is put back to a snapshot of its memory. The two followers went on without the commit in two cases:

- The object store was away for the two seconds after the commit, so its last note is recent, but from before it.
- The machine is put back 0.1 s after the commit, so the election passes for an ordinary failover and asks no witness.

**What caused it.** The store vouches with a note that may be up to 3 s old, and an election within 0.6 s needs no witness at all. Both rules are meant for pauses and failovers, and nothing looked for signs that this was neither.

**How it was fixed.** There are two such signs, and both are now heeded.

- **The clocks.** The monotonic clock of a machine that is put back usually goes back with it, and the replica then finds that it has [lost time](134-a-suspended-follower-takes-itself-to-be-in-touch.md). An election with such a voter needs a witness
  however short the gap was, and the store is not enough. It takes one voter more than a majority, the answers of all replicas, or every participant's nodes (`replica/candidacy.rs`). Only a ledger with no participants still goes by the store.
- **The generation.** A hypervisor can count restores in the VMClock device, which Linux shows as `/dev/vmclock0`. Where that exists, the shell reads it in each turn, after it has taken the inputs and before the core sees them (`node/generation.rs`).
  At a change, the replica goes through the restart rule, as if it had booted from the snapshot's disk. This needs no clock and no witness.

The older VM generation id is of no use, as Linux does not show it to a process. Nor is a comparison of the disk with the memory, since a snapshot that can run on puts both back.

**Which tests show it.** `a_note_from_just_before_a_commit_does_not_vouch_for_a_snapshot_that_lacks_it`, `a_machine_that_is_put_back_at_once_helps_to_elect_nobody_who_lacks_a_commit`,
`no_note_vouches_for_a_snapshot_that_the_clocks_of_either_machine_give_away` and `a_machine_that_is_told_of_its_restore_helps_to_elect_nobody_whatever_its_clocks_say`, in `sequencer/src/tests/reverted.rs`, fail without the fix.
No real machine was put back, and a plain file stood in for the device.

**What it cost.** The halt that 134 describes, and one system call in each turn where there is such a device. A machine that is restored without having run on meanwhile also goes through the restart rule, which needs every other replica.

## Why the rest cannot be fixed

A replica's acts are a function of its memory and disk, its random numbers, its readings of its clocks and of the generation, and the messages that reach it. Call the replicas L, V and B, and take a machine for V that shows no generation.
For each case there is a run S with a snapshot and a run P without one. They are the same up to a moment *t*, at which V's snapshot is taken.

In S, B hears nothing from *t* to *u*. L and V commit an entry, which only a member M reads. The store takes no note after *t*. At *u*, L and M go down, and V is put back to *t*.

1. **V's clocks both go on to *u*.** In P, B hears nothing from *t* to *u*, and V's process is paused for that time, so nothing is committed. The store takes no note after *t*. At *u*, L and M go down, and V wakes.
2. **V's clocks both go back to *t*, and B's have stood still since *t*.** In P, L and M go down at *t*, and nothing else happens. The store and the other members are slow to answer. The same holds, with messages that are
   a little late, if B's clocks have run and *u* is just after *t*.

In each pair, V and B then have the same memory, disks and clocks in S as in P. Whatever could tell them of the entry is down, or is not heard before they act. By induction over their steps, the two act alike in S and in P.
P has only pauses, delays, the death of one replica and that of one member, and the ledger promises to go on after those: in case 1 if the store has a recent note, and in case 2 with no witness at all.
So in P the two commit something new after a finite time, without L or M. They do the same in S, where that takes the place of a commit. The argument is the same if several machines are put back together ([640](640-all-machines-run-on-from-snapshots.md)).

So any fix would have to break the promise for P. For case 1, a pause of one sequencer would halt the ledger whenever another is down and any one of the participants' nodes is too. For case 2, so would every death of a leader, or else each commit would have to wait
for a write outside the sequencers' machines, and the ledger promises to outlive the object store. Waiting a bounded time for witnesses in every failover would slow each one, and S would only need them to be slower.
The sequencers do halt with `LOG_LOST` as soon as M or a later note shows the commit.

`a_snapshot_that_looks_like_a_pause_loses_no_commit_that_the_store_has_missed` and `a_snapshot_that_no_clock_shows_loses_no_commit` are the two runs S, and are expected to fail.
The remedy is outside the cores: give the machines the device, or boot a sequencer from a snapshot's disk and never from its memory.

**A second reading** found no gap in the induction. But the proof shows only that a fix must give up availability which these documents promise.
Case 1 can be closed by one line, by which the store never vouches for an election (`is_store_enough`, in `replica/candidacy.rs`). That was tried, and the first of the two runs S then loses nothing.
Three tests of going on then fail, since a pause or a slow link halts two replicas of three while any participant's node is away. So it was not kept. It does nothing for case 2.

By reading, two more cases fall under this bug although a clock shows them. A peer's step is ignored during the restart rule, so a snapshot from the middle of its second round may pass for a pause. Fifteen such snapshots lost nothing.
And if all machines are put back by less than a second, no witness is asked, as [640](640-all-machines-run-on-from-snapshots.md) goes by a gap of a second. That was not run.
