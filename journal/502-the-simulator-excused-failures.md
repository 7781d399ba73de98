# 502 and 503: the simulator excused failures, and its default left most kinds of run out

**How it showed.** By reading. Any loss that `resume-log` proposed was accepted. A damaged disk counted as holding every entry. Runs with a disaster judged neither mandates nor the states
of instructions. A ledger passed as wholly lost on the sequencers' own word. And `harbourline simulate` ran seeds from 0, which have no rotations, settle-by times, thieves, quorums or disasters.

**What caused it.** Each was the simplest way to get a new kind of run to pass, and each new kind was given a range of seeds of its own, so that old seeds kept their runs.

**How it was fixed.** In part.

- The operator may not be asked to give up what the archive holds, or what the disks that were spared can show to be committed. A ledger counts as wholly lost only if no such disk was spared.
- A damaged disk counts only for the entries that it had synced before the damage.
- After a disaster, mandates and the final states of instructions are judged, once what was said of lost offsets is struck out.
- Without `--first-seed`, `simulate` takes the seeds of all kinds in turn. With it, seeds are consecutive as before, so any seed can still be replayed.

A first form of the rule on losses demanded all that a spared disk held, and failed 8 of 370 disasters, by up to 0.56 s of the log. That is the cost which
[bug 106](106-resume-log-names-the-wrong-offset.md) records: a lone disk cannot always tell that its last entries were committed. The rule allows that much, and no more.

**Which test shows it.** `a_damaged_disk_counts_only_for_what_it_had_synced` in `simulator/src/witness/log.rs`, and `without_a_first_seed_it_runs_every_kind_of_run` in `harbourline/tests/simulate.rs`.
The stricter rules found no bug in 2,800 disasters and 1,800 other runs. Two of those failed because the rule took a torn entry for a held one, so it now opens a copy of each disk.

**What it cost.** Plain `simulate` runs other seeds than it did.

**What stays open.** A member that a disaster leaves without a backup still passes, and one of those runs had one. Disasters wait for backups first, and the streams of instructions' changes are not judged in them.
The run still vouches for backups and labels a lost store. An instruction that expires counts as finished, and no history is pruned while legs are hidden. None of the faults that 503 lists has been added, and the
shells are still mirrored by hand.
