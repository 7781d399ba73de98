# Bug 1130: the simulator forgot what a swapped disk had acknowledged

**How it showed.** Seed 155000810054, with four sequencers, failed with "sequencer-0 committed 1800000005486451, which only 2 disks have synced".
The first suspects were [the prefix rule](../prefix-rule.md) and the changes to resumption. Neither had a part in it.

**What caused it.** The simulator's witness was wrong. A trace of the replicas' messages and disks shows that three of the four had synced that entry, whose index is 201.

| time | event |
| --- | --- |
| 6.2986 s | Sequencer 2 acknowledges index 201 to the leader, sequencer 0. Both disks have synced it. |
| 6.3276 s | The simulated operator swaps the disk of sequencer 2 for a copy from the moment of the disaster, which lacks the entry. |
| 6.3456 s | Sequencer 1 syncs the entry, and acknowledges it. The leader commits. Sequencer 2 is still down. |

No leader can know that a disk has been swapped under a replica that has not spoken since. The result is the same as if the swap had come just after the commit.
The witness already allowed for that when a disk was wiped, rolled back or damaged, or turned up after a recovery. Only the step that puts lost disks back did not tell it.

**How it was fixed.** Both steps that swap a disk now share `swap_disk`, in `simulation/disaster.rs`, which tells the witness what the outgoing disk had synced.

That alone would have widened an allowance that never ended: a replica counted for ever as a holder of what its damaged disk had once synced.
It now counts only until it reports itself ready again, whatever the damage was. So a leader that goes on counting an acknowledgement after its replica has come back without the entry now fails the run.

**Which tests show it.** The seed is in `failed-seeds.txt`, and fails without `swap_disk`. `what_a_disk_has_lost_counts_only_until_its_replica_is_ready_again` holds the allowance to its end.

**What it cost.** Nothing in production.
