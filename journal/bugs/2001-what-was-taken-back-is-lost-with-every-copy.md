# 2001: what was taken back is lost with every copy

An independent, model-run reading of the limits listed it.

**How it showed.** The object store is away. A revocation, cancellation or hold is confirmed, and then most sequencers' disks are lost, and the node's too. Or a change of governance is made, and whoever resumes the log lacks its copy, or its proposal has lapsed.

**The argument.** The journal had none. The limits say that no copy is left.

**A second reading,** by a model that had not written that. It is true that nothing can bring back what no disk has. **It does not follow that no fix exists.**

| remedy | what it would cost |
| --- | --- |
| Confirm nothing of the kind until the store has its copy, while still applying it | No such call succeeds while the store is away |
| A node that restores across a resumption withdraws all consent, as it does when a twin has lost its copies | Its parties grant and instruct everything again, even if they had taken nothing back |
| For governance, only the first serves. The command already warns that the archive has not taken the change | |

**An attempt that failed.** `851cf9c6` built the first remedy. A hold, cancellation or revocation took effect, but its call got `UNAVAILABLE` until the store had a copy, and a command of governance failed with `NOT_CONFIRMED`. Its tests passed.
It was taken back, because it caused a worse fault than it cured. Trades go on while the store is away. A program that cancels ten offers in turn then hangs or fails at the first, and nine settle. A script that suspends two members stops in the same way.
That takes one ordinary fault, where this bug takes three disasters. This was argued, and not staged. A command of governance also failed once in the tests with a sound store, on a busy machine.

**The second remedy failed too.** It is one line in `Found::with`: a node trusts the store's copies only as far back as its own journal goes. It was built, tried and not kept.
With a sound object store, a node that had lost its disk then revoked every mandate and cancelled every open instruction, although nothing had been missed. `a_revocation_holds_though_its_node_has_lost_its_disk_too` and the script 3243 both failed.
A cancelled id is used up, so that destroys confirmed instructions after two disasters, to guard against three. It does nothing for an old copy of the disk, or for governance.

**Why no narrower rule exists,** by a model that had written none of the above. Take two runs in which the node's last write reaches the store at the same moment. In one the node then dies. In the other it is cut off from the store, confirms a revocation, and dies. The same disks are lost.
All that is left is equal, so a restored node must act alike in both. A heartbeat in the store would stop at the same moment in each. So any rule either withholds the confirmation or withdraws consent without cause, and those are the two remedies.
Another model checked that by reading, and **it stands.** A copy at the other members would only add their disks to those that must be lost.

**How it ended.** `resume-log` now [freezes all consent](../freezing-after-a-resumption.md). That is the second remedy, but it destroys nothing, since an owner can give the same id again. For governance it is [a limit, with a proof](../what-a-member-cannot-get-back.md).

**Which tests show it.** `a_revoked_mandate_allows_nothing_though_no_disk_and_no_backup_has_its_revocation`, and the one that the proof names.

**A lead beside it** does not occur. A repetition that meets a `Problem` stays owed, by a reading of `Repetitions::repeat`.

[A later reading](../reviews/review-the-proofs-of-the-limits.md) found that the proof covers only a part. The rest is fixed: [members hand lost changes back](../members-hand-back-lost-changes.md).
`a_rotation_that_only_one_restarted_member_has_comes_back_after_its_signature_has_lapsed`, `sequencer/src/tests/salvage.rs` and the script 2001 show it.

## The open window

A node counts as away after 6 s, and the ticket is public. So keys that a lost rotation had retired could thaw and trade before the governors had repeated it, even if the mediators came back with that very change on their disks.

| attempt | verdict |
| --- | --- |
| Wait for the mediators, or for named members, without a bound | A ledger that has lost their machines too could never be resumed, and so never replace them. An override is the 6 s again, behind an option |
| Shut trading after every resumption until the governors sign the registry | It adds a quorum's round to every disaster. With no copy in sight they would sign what they are shown |
| Take changes back late | The order's renewal has lapsed by then, and a thief's trade may already be in the log before them |
| **A mediator that has a change which the log lacks decides nothing** | Chosen. No trade commits without a mediator, and they read every change |

**The fix** (`misses_a_change` in `mediator/src/node.rs`). A mediator looks whether it keeps a successor of the registry's last change from before the last resumption. If so it sends no verdict, and is not ready, until governance has made a change. So missing the 6 s no longer opens the ledger. At first it also [waited for an upgrade that was in force](12855-the-mediators-waited-for-an-upgrade-that-was-in-force.md).

**What is left.** One mediator that had not read the change, or has lost its disk, decides trades as before. Any change ends the hold, so of several lost ones only the first is enforced, and the manual has rotations repeated first. A removed quorum can make that change itself. A member's copy that comes late is not used.

**What it costs.** One lookup in memory for each verdict after a resumption. Governors who want a lost change to stay lost must make some other. No format changes. The simulator's mediators keep no copies, so only real processes test it.

**Which tests show it.** `no_trade_is_decided_until_a_change_is_repeated_that_only_absent_nodes_had`, and the script's second run, which used to assert that the suspended party pays.
