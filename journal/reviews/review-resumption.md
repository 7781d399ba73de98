# A second reading of the fixes of 627, 628 and 898

It judged the tests that `dcd30ae7` and `28d60d23` changed, and what the fix of [628](../bugs/628-an-unmarked-commit-is-overwritten.md) had left. It found one bug, and five checks that were looser than the promises allow.

## The simulator's check of the named offset

**The old check was wrong, and the system was right.** The check took any majority of copies for proof of a commit. But a cold start copies the longest log to every disk. If the disks were old, a lost successor may have passed over that log's end.
The guide promises that the log is just what members were told up to the named offset, so that offset must come before such entries. The simulator knew that no successor had existed, which the sequencers cannot know.

**Its replacement excused far more than that.** It excused every entry that was in flight when any replica wrote any election's entry, even a follower that was only catching up. And once a disk was put back among old ones, it accepted no majority at all.
It now excuses an entry only if some disk had it, and no majority did, while most replicas were starting on disks that could go on.

| check | seeds 487, 4000000580, 9000000046, 9500000005 and 52080000912 |
| --- | --- |
| With no excuse | 9000000046 and 52080000912 fail. The named offset is 19 ms and 12 ms earlier than it demands. The other three no longer meet the case. |
| With the narrow excuse | All pass. |

**It also took the order's word for what was kept.** It compared the printed `kept_through` with the disks, but let the log itself lose anything after the named offset. After each disaster, the log must now have the last commit that a spared disk held.

## The other tests

| test | verdict |
| --- | --- |
| `the_leaders_disk_alone_keeps_a_commit_of_the_last_moment` | It is sound. No rule can name the offset that it had demanded. It now reads the commit back from every replica, and bounds the named offset. |
| `a_commit_that_a_real_disk_has_yet_to_mark_is_set_aside_before_it_is_overwritten` | It is sound. Its old case has moved to a stricter test. Its new case showed bug 1120, below. |
| `losses_before_the_offset` | It is sound. It allows a kept tail only where no witness shows the successor, and now also requires that the lost commit comes after all that is kept. |
| `a_real_disk_that_is_slow_to_take_the_order_is_not_overtaken_by_old_ones` | It is sound. A second case keeps its point, which is that the order takes the place of an entry. |
| The storm of disasters | **It was too loose for the new promise,** as the order's own `kept_through` said what had to be kept. Now no commit that any disk holds may be lost. With the tail cut as it used to be, one seed fails, on the new assertion. |
| The storm of aftershocks | It allows less to be lost than before. But **it had stopped requiring that the named offset reaches the archive's end.** That is restored, and holds. |
| The forks that were started twice | They are stricter, since each runs with a member's epochs and without. But **the case of a note without epochs had gone,** which is every note until a ledger is upgraded. It is restored with its old bound, and holds. |
| The script of 627 | It is stricter, by reading: the wrong offset that it used to require is now a breach. So it may no longer reach the member's last resort among its backups, which a store of format 4 still needs. |
| The model's three new promises | They are sound, by reading. "Nothing later stands" cannot hold together with L8. Its purpose was that a client which follows again misses nothing, and "all that is kept up to the named offset was committed" says that. The second promise stops the offset from sinking, and the third stops a refuted tail from standing. A weakening breaks each. The model has no cold starts that go unnoticed, and its witness has read either all or nothing. |
| Promise L9 | It is weaker, and has to be. It used to imply that an abort stays an abort. [The limits](../../docs/limits.md#lost-data) now say that a trade which a vanished successor had aborted can commit. |

## Bug 1120: the last copy was set aside in silence, and later deleted

**How it showed.** Old disks hold an election, and a real one comes back before its seat has marked anything. It is refilled, and its last commits are copied to `overwritten-OFFSET`.
That logged the same warning as an ordinary failover does, and raised no alarm. Eight ordinary failovers at that replica then deleted the file.

**The options.**

| rule | verdict |
| --- | --- |
| Raise the alarm for every such file | An ordinary failover would raise it. |
| Raise it if a run begins where the logs part | The entry that replaces the tail is an election's, which has no stamp and so shows no run. |
| Raise it if what replaces the tail is at least 64 terms later, and no order has resumed the log | Chosen. An election in doubt skips that many terms. This would be too rough a reason to end a replica, but is good enough for a warning. |

**How it was fixed.** Such a copy is named `overwritten-OFFSET.aside-1`. Only an operator removes it, and `LOG_DAMAGED` is raised until then. By reading, the same rule covers a replica that was retired.

**Which tests show it.** `a_commit_that_a_real_disk_has_yet_to_mark_is_set_aside_before_it_is_overwritten` fails without the rule. It also requires that the file outlasts 60 failovers. Two tests of deposed leaders require that no such file appears.

**What it cost.** A sequencer lists its data directory once a second. A deposed leader can raise the alarm needlessly if its successor was elected in doubt, or if a snapshot from after a cold start refills it.

**What is left.** Machines that run on from unnoticed snapshots of their memory skip no terms, so that case is still silent. A full disk can still lose the copy. Both are in [the limits](../../docs/limits.md#lost-data).
