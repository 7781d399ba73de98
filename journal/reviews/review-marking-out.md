# A second reading of marking out, and of the rules beside it

The question was whether three or five replicas can lose a commit in a case where `e3e5b222` kept it or halted. They could, in two ways, and both are closed.

## The rules

| rule | verdict |
| --- | --- |
| [Marking replicas out](../marking-replicas-out.md) | **It broke, and was taken back** ([bug 1380](../bugs/1380-a-roster-outlived-its-release.md)). By reading, it held for any one old disk or snapshot, for a member that binds itself too late, and for a release that is cut short |
| 1190, a tail that an election passed over | **It broke, and is mended** ([bug 1381](../bugs/1381-a-tail-was-passed-over-and-then-committed.md)) |
| 1330, a bare quorum | It only adds a condition to a quorum, so it can cost time and no commit. What it leaves was there before |
| 1192, an old copy with a tail | It held. A copy that ends no later in the same epoch is a prefix of what the seat has already given up |
| 1332, no handing over during a refill | It only puts off a voluntary change of leader, and changes nothing in how a commit is counted |
| 602, waypoints | It held. A waypoint becomes a candidate only once it is within the archive and is found in the store, and it is read back like any other |
| Three mediators | They sign the same bytes, as two do, and the simulator now draws three. Drawing them changes the runs of old seeds |

The last five were judged by reading, and by their own tests.

## The changed checks and tests

| change | verdict |
| --- | --- |
| 1331, half of the disks wiped | Sound. It differs only for an even count with exactly half wiped and one more disk old or damaged, which is a lost majority that the replicas cannot count. A witness must still halt the log |
| 1142, the same copy turned away again | Sound. Each end still needs that very entry on the disk and not in the log, and the disk is emptied after it. Its unit test empties the disk too, so it no longer asks for "only once" |
| 1333, the hold's timer | It mends the simulator's shell, and eases no check. No seed or test has been seen to fail without it |
| 1334, a fork's parting | Sound. The named offset may lie before the archive's end only as far as the simulator saw the log cut, and the log must now be kept through that end |
| `a_snapshot_misleads_an_empty_disk_only_if_no_clock_shows_it` slows the starter's clock | Stricter. Its old losing case must now keep the commit, and its old keeping case is still there, both in tests beside it with old disks as well |
| 980 to 983 became `marked_out.rs` | **Weaker.** The tests skipped the silent site, which still halted, and the README no longer listed it. The four expected failures and their lines are back |
| 986 became `cold_starts.rs` | Sound. The old test demanded what the second new one shows to lose a commit. The halt is a stated limit, and is tested with its remedy |
| `an_order_ends_a_halt_for_two_uncommitted_tails_and_loses_nothing` was folded in | Sound. That halt is gone, and the sibling has taken over its assertion. The test of two real disks still ends the same kind of halt by an order |
| The model's `LOSS_CAN_BE_TOLD` was switched off for odd counts, along with marking out | It had wrongly failed five for two survivors and an empty disk, where the rule waits. It now asks for as many survivors as the rule needs, which is the same for even counts, and checks odd ones again |
| 602's and 1192's expected failures | Stricter. Each now passes, and asserts more |

## What has no test

- [Bug 1335](../bugs/1335-a-late-message-just-after-a-sites-loss.md) is in the README. Its seeds went with the scenario for marking out.
- What is left of 1190, a needless `LOG_LOST` if the election that passed the tails over was itself in doubt, had dropped out of the documents. It is now a stated limit.
