# Bug 821: sequencers that were all put back by under a second asked no witness

**How it showed.** It was found by reading the fix of [640](640-all-machines-run-on-from-snapshots.md), and then run on the cores. All three machines were put back by 0.1 s, and their wall clocks were set.
They served new commits in place of a lost one, though the member that had read it dialled within a second.

**What caused it.** The witnesses were heard only if most clocks were a second ahead of the log. That is the gap at which time jumps, and has nothing to do with what a snapshot may have lost.

**How it was fixed.** After a step of the clocks, they are heard if most are 50 ms ahead, which is the least step that a replica notices (`replica/lost_time.rs`).

**Which test shows it.** `machines_that_are_all_put_back_by_a_moment_serve_nothing_before_the_witnesses_have_been_asked`, in `sequencer/src/tests/reverted.rs`, fails without the fix.

**What it cost.** If most sequencers' clocks are stepped ahead by 50 ms or more, ordering stops once for 0.25 to 2 s. If the clocks show only a pause, the election still waits for the store alone, which is part of 135.
