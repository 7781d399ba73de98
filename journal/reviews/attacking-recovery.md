# Attacking recovery

Labels, holds and the healing of gaps, resuming the log, retiring a sequencer, key epochs and the hand-over of the lead were built side by side.
Each had been tested alone. This records an attack on the places where they meet, by somebody who wrote none of them, and one design that came before it.

## A stopped member and a lost object store

A participant that was stopped for more than `spare_bytes` of log, about 16 s at the peak, had its unread envelopes only in the archive. So one crash and one lost
disk, the object server's, kept a saved trade from it for ever. The fix was built in `d2aedcc`, and the rivals were argued.

| option | cost | verdict |
| --- | --- | --- |
| keep whole segments without a bound | 16 MB a second at the peak, for as long as one member is down | One stopped member fills every sequencer |
| keep whole segments, and refuse work at the bound | none | One stopped member halts the ledger after 16 s |
| keep only the segments that hold one of its envelopes | 8 MiB for each stray envelope | 32 envelopes fill the room |
| keep only its envelopes, from the first moment | a copy and a second write of the whole log, since backups lag by 10 s | It is on every trade's path |
| **keep whole segments as before, and only its envelopes from those that leave** | nothing while all members keep up | chosen |

Three choices inside it mattered.

- **The member's disk releases an envelope, and not its backup.** The danger is the loss of the object store, so a backup is no protection. A promise also
  stands still while a twin restores, and a busy member would then have been refused although it was working. So members send a second report, `Synced`.
- **Excerpts are of submissions, and not of deliveries.** A common part of 4 MiB for 4,096 recipients would otherwise become 16 GiB.
- **The bound refuses senders, and not recipients.** With one allowance for each recipient, a hostile member could fill it and so keep honest envelopes from
  a member that is down. Each sender has 1 MiB whatever the others do. Changes of mandates go only to the grantor's own node, so no other member can block a revocation.

Each excerpt names the envelope before it. So a damaged file makes a hole that is noticed, and the reader is then sent to the archive.

With `Spare::keep_from` taken out, 31 of the 40 seeds from 9,500,000,000 failed. With it, 300 passed.

```sh
harbourline simulate --first-seed 9500000000 --seeds 40
```

## What broke

Each was reproduced before it was fixed, by the test that is named.

| what met what | what happened | the fix | test |
| --- | --- | --- | --- |
| a resumed log, and a replica's cache of the archive | **A member was sent another member's envelope.** A new segment took the name of an abandoned one, and the old directory's ranges were applied to it. The envelope was still encrypted. Seed 10500000632 found it | A share must end at its directory's position | `the_directory_of_an_abandoned_segment_…` |
| a resumed log, and a retired replica | Once reinstated, it served the history that had been given up | It ends with `LOG_ABANDONED` | `a_replica_that_was_retired_while_…` |
| a resumed log, and a lost disk that turns up | It was not refused, so Raft was free to overwrite the only copy of the lost commits | The same | `a_lost_disk_that_turns_up_…` |
| going on from the archive, and one old disk afterwards | Raft's indices had begun again at 1, so the old disk counted as ahead, and not all replicas became ready | Indices go on from the archive's | `an_old_disk_is_repaired_after_…` |
| going on from the archive, and `label-store` | The marks were behind the archive's end, so the store was refused as an older copy. Seed 10500000462 found it | Finding the end raises the mark | `a_log_that_goes_on_from_a_relabelled_…` |
| a resumed log, and an admission in the lost part | **The next member was admitted under the same id**, which the first one's certificates and backups name. The first could not be admitted again | It is admitted again, and nobody else before it | `an_admission_that_was_given_up_…` |
| `resume-log`, and a retired sequencer-0 | The command asked only that replica, so the halt could not be ended | It asks the next | `the_log_is_resumed_without_a_first_…` |
| a restore, and a rotation while it waits | The node exited with `MISSING_KEY`, though its seed file had the key. The outside check found it | It reads the file again | `a_node_whose_keys_are_rotated_while_…` |
| two leaders, and a clock that is behind | Their empty entries had one offset and one chain hash, so the simulator's witness took the wrong parent. Nothing was lost | The chain covers the epoch | `an_entry_does_not_follow_another_…` |

The two that the simulator found had been hidden because its disasters had no rotation and no fault of the object store. The seeds from 10,500,000,000 on have both.
A seed's run changes with the code, so the numbers show the fault only in the version that they were found in.

```sh
harbourline simulate --first-seed 10500000000 --seeds 1200
```

Three seeds failed for the scenario's own faults. Two wiped a participant within a second of the loss of its backups, so the disaster now waits for new backups. One required
a node to know of an instruction that had gone with the lost history.

## What did not break

- **A rotation in the lost history**, with twins, slow restores, earlier gaps and a second rotation afterwards. Those seeds found only the two faults above. The retired keys do
  count again until the rotation is repeated, and [the way on](../../docs/operate/recovery.md#the-way-on) now says so.

The rest was argued from the code, and not run.

- **A proof as a weapon.** A member cannot make up a position, and every position of a history that was given up is placed in its range, so it cannot halt the log twice.
- **Holds and marks as weapons.** They lie in the member's own folder. Whoever can write there can hold up pruning or delete that member's backups, which is possible without them too.
- **Promises from the lost history.** A leader caps a promise at its own head, and the log goes on from the longest log that is left.
- **A hand-over during a repair.** A replica below its floor ignores the invitation, and the leader goes on after 0.8 s.

## What is left

- A second disaster could bring back a history that was given up. That has since been fixed, as [bug 120](../bugs/120-second-disaster-brings-a-history-back.md).
- A replica whose file of excerpts is damaged does not refill it from the others. It matters only if the object store is lost as well.
- The sequencers spare no votes. A node that must read back a thief's votes from a lost part of the archive waits.
- The bound on excerpts is enforced when they leave the whole segments, so what is in those can still be added. It has not been measured at full size.
