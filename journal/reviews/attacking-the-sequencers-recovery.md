# Attacking the fixes to the sequencers' recovery

**What was tried.** The code of bugs 101 to 104, 106 to 109, 120, 121, 301, 308 to 310, 313, 328, 341 and 405 was read again, and two storms were run on the cores. They are not kept, since some of their runs need a reader's judgement.

- Some 2,400 storms mixed restarts, cuts, slow disks, retirements and two processes for one seat with one disaster after another. Disks were emptied, put back and swapped, also while the log was being resumed.
  Whatever a member had read had to be in the last log, unless an order had given it up, and nothing that was given up could be.
- Some 400 storms gave a minority of the replicas one or two lasting faults each, and demanded that the log go on.

**What was found.** No storm lost a commit unannounced.

| bug | what | by |
| --- | --- | --- |
| [104](../bugs/104-time-stayed-behind-after-an-outage.md) | Time still stayed behind if the leader was frozen through the outage | reading |
| [120](../bugs/120-second-disaster-brings-a-history-back.md) | `resume-log` succeeded before the archive knew of it, if the lead had moved | a storm |
| [102](../bugs/102-replaced-sequencer-makes-a-second-majority.md) | A replaced process took its seat back after a retirement | reading |
| [380](../bugs/380-a-stuck-leader-with-a-cut-link-keeps-the-lead.md) | A leader that could not commit kept the lead if a link was cut too | a storm |
| [382](../bugs/382-a-disk-with-a-stray-resumption-never-catches-up.md) | A disk with a resumption that never took effect was not refused | a storm |

**What was left.** If the new process of a replaced replica dies and the old one wakes, the old one is not heard, and may never end. The replica then counts as down until it is started again.
Two storms kept what an order had given up: in one the chosen disk was swapped within the order, and in the other all disks were put back to copies from before it, and the archive was passed over, probably because the store was away.
By reading, the disk of bug 382 would outrank the real ones if it turned up before any later resumption. That was not run then. [A later attack](attacking-the-last-fixes-to-recovery.md) showed it, and the case of the store.
