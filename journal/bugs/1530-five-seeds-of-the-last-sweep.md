# Bugs 1530 to 1533: five seeds of the last sweep

**This entry has the first sightings. Bug 1530 has since been [traced and fixed](1530-a-real-disk-was-outvoted-by-old-ones.md), and the README says which of the others are open.** They came up at `013bb4be`, among 46,760 new seeds from `simulate --skip 1470000`. Each got a test in `simulator/tests/seeds.rs`.
Those tests name seeds, so a change of timing can make one pass without a cure. The first four pass at `6ccecffb`, where they draw other runs, so that says nothing of the bugs' age.

| bug | seeds | what happened | a guess |
| --- | --- | --- | --- |
| 1530 | 55001470166 | Two of three sequencers started on old disks, and the real disk of one was then put back. The other old one won the election, and 22 ms of the log were set aside. | This may be the limit on a real disk's last 24 entries, which the simulator does not excuse. |
| 1531 | 131001470312, 152001470187 | With six and four sequencers, an instruction with eight hours left was still pending 30 s after the last fault. Its paying side showed `NEXT_ATTEMPT`, and later trades settled. | Both runs rotate keys, and in one the coordinator still waits for that side. So a release may have been lost across a rotation. |
| 1532 | 57001470342 | A robbed node got an old disk between two rotations, and halted with `BACKUP_DAMAGED`, for want of its anchor's catalog. | None. |
| 1533 | 160001470590 | Four sequencers lost a site, the object store and a member, and the others then failed in turn. One survivor was left waiting for a witness, as after a voter's pause. | It looks like 980, which four should survive. |

Earlier sweeps had run about 60,000 new seeds on six builds. Ten of those failed, and each cause was mended.
