# 502: the simulator excused failures, and its default left most kinds of run out

**How it showed.** By reading. Any loss that `resume-log` proposed was accepted. A damaged disk counted as holding every entry. Runs with a disaster judged neither mandates nor the states
of instructions. A ledger passed as wholly lost on the sequencers' own word. And `harbourline simulate` ran seeds from 0, which have no rotations, settle-by times, thieves, quorums or disasters.

**What caused it.** Each was the simplest way to get a new kind of run to pass, and each new kind was given a range of seeds of its own, so that old seeds kept their runs.

**How it was fixed.**

- The operator may not be asked to give up what the archive holds, or what the disks that were spared can show to be committed. A ledger counts as wholly lost only if no such disk was spared.
- A damaged disk counts only for the entries that it had synced before the damage.
- After a disaster, mandates and the final states of instructions are judged, once what was said of lost offsets is struck out.
- Without `--first-seed`, `simulate` takes the seeds of all kinds in turn. With it, seeds are consecutive as before, so any seed can still be replayed.
- Nor may the operator be asked to give up more than the last segment and 2 s, unless the object store has lost something. A ledger that is wholly lost fails the run if its first segment was due. Otherwise its disks are put back, and
  the run is judged to the end.
- A member that does not come back after a disaster fails the run.
- The simulated node vouches for its backups as a real one does, and so does `new-keys`. An operator vouches only where [the guide](../../docs/operate/recovery.md#after-a-rotation) says that one must, and any other wait for one fails the run.
  A replica may wait for its twin to vouch for a later backup only while no backup that reaches far enough has a voucher or the present keys, and no operator helps it.
- Every run with instructions ends with one that nothing stands in the way of, and that must settle within 5 s. During [an outage that does not end](503-faults-that-were-never-drawn.md) five such must settle, unless wrong clocks make the log's time jump over their own.
- A plain instruction that was told `REFUSED` must never settle. `ID_CONFLICT` is accepted of one only if its node shows, at that moment, that the party's other role stands for longer. The fix of
  [bug 219](219-smaller-wrong-answers.md) had accepted it whenever the party had merely planned a later time.
- An instruction had counted as finished in any final state, and `TOO_LATE` and `CANCELLED` were accepted of any call. Now it may be cancelled only if a party asked for that, and out of time only once its time has passed.
  A plain one may fail only for a lot's label or after 100 attempts. Only a cancellation may be too late, and the instruction must then have settled or failed.
- A new kind of run prunes history while legs are hidden. The runs that never ended were those in which the only other node had pruned the legs, for which governance has a waiver.

A first form of the rule on losses demanded all that a spared disk held, and failed 8 of 370 disasters, by up to 0.56 s of the log. That is the cost which
[bug 106](106-resume-log-names-the-wrong-offset.md) records: a lone disk cannot always tell that its last entries were committed. The rule allows that much, and no more.

**Which test shows it.** `a_damaged_disk_counts_only_for_what_it_had_synced` in `simulator/src/witness/log.rs`, and `without_a_first_seed_it_runs_every_kind_of_run` in `harbourline/tests/simulate.rs`.
The stricter rules found no bug in 2,800 disasters and 1,800 other runs. Two of those failed because the rule took a torn entry for a held one, so it now opens a copy of each disk.

**What it cost.** Plain `simulate` runs other seeds than it did.

**What the run still does for the product, and why.** It takes the steps that the guides give to an operator, and only where they give them. It labels an object store that was lost, puts back a damaged label, and puts back other damaged objects in runs that also lose
members' disks. It orders the log to be resumed after a disaster, and in [the halt that bug 103 chose](103-old-sequencer-disks-spend-cash-twice.md), where it may give up nothing. It empties a disk that has ended with `LOG_ABANDONED`, and waives legs that every other node has pruned. If the store has lost backups, a disaster waits until every member has a new
one within the archive, since a member that loses both is lost. An instruction with a short time that expires amid faults counts as finished, since nothing promises more. One whose id is also handed in by other ways need not settle, and may fail with any code. The streams of instructions' changes are
not judged after a disaster, and the shells are still mirrored by hand.
