# Bug 1380: a roster outlived its release

**How it showed.** [A second reading](../reviews/review-marking-out.md) asked whether [marking replicas out](../marking-replicas-out.md) loses any commit that was kept before it. It does, with three replicas and the default settings.

Both histories begin alike. A site is lost, and the two survivors bind themselves. The site comes back, the roster is released, and a member is told of a commit that all three have.
The site is then lost again with its disk whole, and no witness can be reached.

| what happens next | with a roster | without |
| --- | --- | --- |
| One survivor had been cut off and replaced while it was bound, and its old process still runs. The other starts on a copy of its disk from that time, and reaches that process | The two go on without the commit | The starter waits for the site, which has the commit |
| Both run on from snapshots of that time. The clocks of one have gone back with it, and the other finds that a minute has passed | The first vouches alone, and the two go on without the commit | They wait for a witness or the site |

Without a roster, the site's return raises `LOG_LOST` in both, and `resume-log` keeps the commit.

In the first history only one disk is damaged, no machine is put back, and every clock is right. The design had counted the old process as a rolled-back member, and so called this a disaster.
But the commit used to survive it. By reading, five are misled in the same way by a retired member that still runs and two old disks.

**What caused it.** A bond is a promise that ends. A process or a copy that has missed the end goes on making the promise, and only a replica outside the roster can contradict it.

**The options.**

| option | verdict |
| --- | --- |
| A lone voucher stops at any sign of lost time, its fellow's too | That closes the second history, and brings back the halts for a pause and a step of a clock. The first has no such sign |
| A seal lapses once the fellow has been silent for some time | Only a restart within that time would go on, and a replacement within it would still lose the commit |
| A witness must agree | The store may be lost with the site, and among many members one is always down. That is the halt which the roster was meant to end |
| State the loss as a limit | The work was allowed to cost no safety, and four or six replicas already survive these faults |
| **Take the rule back** | Chosen. In the first history every input of the two is that of an ordinary restart under a roster, so no rule can go on in one and wait in the other |

**Which tests show it.** `a_replaced_survivor_that_still_runs_loses_no_commit_with_an_old_disk_of_the_other` and `two_survivors_that_run_on_from_snapshots_lose_no_commit_if_the_clocks_of_one_show_it`, in `sequencer/src/tests/sites.rs`, fail with the patch applied.

**What it cost.** [Bugs 980 to 983](980-a-lost-site-and-one-more-fault.md) are open again for three and five. In return, a replica that was behind a firewall can again stand in for one that dies.
