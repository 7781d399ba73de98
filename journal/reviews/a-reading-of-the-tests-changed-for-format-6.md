# A second reading of the tests that changed from `5d33b25c` to `a31811e5`

This is a model's reading, by a reader who wrote none of the changes and ran none of the tests.

| test, rule or check | verdict | smallest change that restores it |
| --- | --- | --- |
| `two_survivors_that_run_on_from_snapshots_lose_no_commit_if_the_clocks_of_one_show_it` | **Weaker.** It required recovery with no operator, and now requires `LOG_LOST` and `resume-log`. The commit must still be kept. Bug 3340's entry records this cost | Keep the form with `World::all_ready` as an expected failure |
| `no_commit_is_lost_in_whatever_order_the_replicas_restart_into_a_larger_count` | **Weaker.** Its workload changed after it failed. Any refused filler is dropped, even under a majority, so it passes if none is taken | Keep refused fillers, offer them again at each step, and require that all are taken by the end |
| `a_snapshot_from_the_middle_of_the_restart_rule_takes_no_floor_from_old_answers` | **Weaker in its staging.** The delay rose from 20 to 40 ms after it failed. The wait of 30 ms no longer outlasts it, so nothing shows that no answer is on its way. The last assertion is the same | Wait 50 ms, and see it fail without the fix of 820 |
| Simulator: withdrawal of all consent (`nodes/participant.rs`, `clients/back_offices.rs`) | **Weaker.** A withdrawal now explains any cancellation at that member. A straggler may withdraw from 20 s after a disaster, even if it is back or has no twin, in the older seeds too | Set `absent_twin` only for a listed twin, and clear it if that twin is back in time |
| Simulator: sends that may take effect (`nodes/calls.rs`) | **Weaker.** For a coordination without a settle-by time, only a send to the mediator counts. So it may be turned away while its note of the expiry can still be sequenced and block the id | Exempt only recalls, and count the note until the log has its withdrawal |
| Simulator: the hostile coordinator's added leg (`nodes/hostile.rs`) | **Weaker.** The workload changed after seed 180000001029 failed. A leg in its own instrument is never tried | Draw it as before, and excuse only a leg that concerns no honest node |
| Simulator: expiry in the log (`witness/log.rs`) | **Slightly weaker.** Any untagged change of the registry with expiry 0 passes, even in a log that was never resumed | Add `self.has_had_a_disaster() &&` to `is_replayed` |
| Simulator: an unmatched offer is alleged (`witness/offers.rs`) | **Weaker, in the new seeds only.** It is waived whenever allowances are shrunk, whether or not one was full | Waive it only for a sender whose allowance was used up |
| `upgrade/saved.rs` | **Slightly weaker.** Two allegements may have any later offset, and their lists are sorted before the comparison. Each list of a stream may gain one change, of which only the name and last obstacle are checked | Require the old offset or one from the upgrade on, assert the order before sorting, and compare the gained change with the saved offer |
| `scripts/test`: the script of 941 | **Weaker.** It no longer runs, so this open bug has no expected failure in CI. It could fail nothing before, and 28 steady scripts now can | Run it last, alone, and only report its result |
| `scripts/test`: the order of steps | As strict. Every failure still fails `report`, and no test's own load, limit or seed changed. The tests in real time lose the other checks' incidental load, so the `NODE_SILENT` of bug 506 is avoided, not fixed | |
| `checks/promises/upgrading.py` | As strict. The version is the running build's newest, and the late member runs the new build. No answer matches no file | |
| `a_leader_that_is_stopped_or_killed_is_replaced_without_a_timeout` | As strict. The old test was wrong: a real node reports a closed connection after its last message. The added millisecond counts against the same limit | |
| The two tests of offers that use `extend_unaware_of` | As strict by reading. Their last assertions are the same. Neither has been seen to fail without its fix since it was restaged | |
| `a_twin_refuses_an_earlier_expiry_…`, `an_instruction_that_can_no_longer_be_compared_…` | As strict. They had demanded bugs 3000 and 3009, and keep every other case | |
| `an_extension_that_a_resumed_log_begins_with_…`, `a_lost_hold_is_made_again_…`, the sequencer's `ordered_first`, the tests of 3340 and 3341 | Stricter | |
| Simulator: the rules of bugs 2060 and 2063, calendars and wake-ups | As strict or stricter. The new excuse for a distant date serves the new calendars | |
| Simulator: `witness/agreement.rs` | New, so it loosens nothing. Its `has_cancelled` is also true of a party that never instructed | |
| `seeds.rs`, `failed-seeds.txt`, the recorded formats | As strict. Every old seed still runs. Only the unreleased format 6 was recorded again | |
| The tests of reconciliation, listings, quotas, the audit and the council; `checks/width/run`, `checks/package/run`, `checks/breaches/known-issues` | As strict or stricter. The width check still needs none differing and none uncompared | |
| The tests that changed for bug 2001 | As they were, since that fix was taken back | |
| `PROMISES.md` | As strict. All 263 promises keep their words | |
| All others that lost lines | As strict. Helpers were moved, signatures changed, or expected failures renamed | |

## What has been mended

| check | now |
| --- | --- |
| The two survivors on snapshots | The form with no operator is back, as an expected failure of bug 3340. A second reader found it as strict as the old test. The cost itself stands |
| The restarts into a larger count | Refused fillers are offered again, and each must be read by the end. A second reader found it to be what was asked. A refusal under a majority still passes if the filler is taken later |
| The snapshot from the middle of the restart rule | The wait in `reverted.rs` has been lengthened |
| Withdrawal of all consent | Only lost retractions excuse it, or a listed twin that was away for 20 s after the last disaster. It explains the cancellation only of trades that were open at that node then. See `witness/withdrawals.rs` |
| Sends that may take effect | Only recalls, and the notice that takes an expiry back, are exempt. A note of an expiry counts until it can no longer be sequenced and the node has read its withdrawal. This showed [a remainder of bug 3900](../bugs/3900-a-mismatched-coordination-blocked-its-correction.md#a-full-outbox), which is fixed |
| The hostile coordinator's added leg | It is drawn from all instruments again. Only the very request whose added leg concerns no honest node may commit, and the checker then accounts for that trade like any other. Seed 180000001029 no longer has such a commit. Three seeds that did are in `seeds.rs`, which does not demand that they still do |
| Expiry in the log | An expiry of 0 passes only after a disaster |
| An unmatched offer is alleged | It is waived only if allowances are shrunk and the receiver's node has recorded that it dropped an offer of that sender's with as late a settle-by time. That is the node's own row, which the census of an upgrade also sets |
| `upgrade/saved.rs` | An allegement has its old offset or one from the upgrade on, the order is asserted before sorting, and the gained change must be the saved one but for its offset and the close |
| `scripts/test`: the script of 941 | **Not mended** |

The changes to the simulator and to `saved.rs` have had no second reader. Only the rule on sends has been seen to catch a fault.

**A fourth such seed, 180000000979, fails, and is in no test.** With these changes it passed on `0cf556b4` and failed on `80fdbddf`, by an older rule: `party-1` still waits for `party-2` to instruct `t38`, which has expired there. The cause has not been traced.
