# A reading of the tests that the fixes changed

Somebody who wrote none of the fixes read every change from `544b398` to `30c067f` that took a line out of an existing test, witness, rule or script, and the lines that the documents lost.
The question for each was whether it is as strict as before, and whether a limit, a timing, a workload or a seed was eased. The verdicts come from reading. New tests were not read,
and neither are [the changes to the floods and to the alarm](../bugs/506-tests-that-fail-by-chance.md) judged here, as they are this reader's own.

## Eased, and now as strict again

| change | what was eased | now |
| --- | --- | --- |
| The tests' `trust` tries a grant again (506) | It took every retryable error, so also `OVERLOADED` and `QUOTA_EXCEEDED`, which is how bug 316 showed | It takes only `NOT_READY` and `UNAVAILABLE`, as the API's tests did. A test's set-up still does not notice an election |
| `every_member_learns_how_long_the_api_of_one_has_been_saturated` reads the leader's mark (209) | It ran for 400 ms more, against the same 1,500 ms | Every member must know by the old moment, and the later limit is 1,900 ms |
| The scripted episodes of the outside check joined its short form (505) | In every form, an HTTP call was repeated after a 503, and deals had 900 s in place of 300 | Only the short form, which had none of this before, does either |
| The test of an admission that was given up deletes the governor's copies first (415) | Its demands are the same, but no test was left of a lost admission with the copies in place | `an_admission_of_which_the_governor_has_a_copy_comes_back_with_its_identity` |
| The runbook's "No fault here can leave a trade half done" (331) | It was untrue of a waiver, but had been narrowed to crashes, pauses and cuts | It excepts only a theft of keys |

## Changed for a reason, and accepted

| change | verdict |
| --- | --- |
| The test of bug 216 deletes the governor's copies too | As strict. The bug needs a rotation that stays lost |
| `archive.key` is allowed on all sequencers, in `init.rs`, `machines.rs` and `council.rs` | As strict for every other secret. That one is allowed to sequencers alone |
| The scripts of bugs 112 and 404 take format version 2 | Only a file name's pattern and the protocol's name differ. The other earlier scripts are unchanged |
| The scenario `way-on-past-changes-of-governance` | It demanded that `resume-log` undoes a confirmed cancellation, which is bug 415. It now demands that the cancellation holds, with exact balances. The other scenarios are unchanged |
| A waiver that must free nobody names an earlier offset, where it named a later one, and 10 s pass before the real one counts (413) | A waiver now covers a range, and that time is its recorded cost. `one_waiver_covers_every_earlier_commit_and_no_later_and_gives_up_no_leg_that_a_node_has` guards the other end |
| An instruction whose legs a thief committed must be settled (217), and an issuer's balance must not be clamped (213) | Both had demanded the bug. Each now demands more. The second pauses the mediator, since the overflow now needs trades in flight together |
| A log that went on while the store was away: the members are rolled back too (103) | The old case now must order nothing, in a test of its own, and so must the simulator's latecomer. The simulator no longer reaches a halt after the log has gone on |
| The storms leave the leader's marks out of the streams that they compare (209) | As strict for all that members send. Marks are compared only among one member's nodes |
| The witness of the log judges the commit index, what a damaged disk held, and what a resumption gives up (501, 502) | Stricter |
| It allows an operator's offset anywhere before the first lost entry, judges a deposed leader's preview by its own branch, and allows `NOT_READY` for a receipt during a restore (504) | Each excuses only what the documents allow. A leader that is on the true log is judged as before |
| The witness of quotas allows the overdraft (315) | Only for a span that ends in an urgent submission, and only by the documented amount |
| The witness of pruning accepts an envelope that is kept apart (122) | It is needed, but goes by the object's name. What the object holds is judged only when a member reads it |
| The process tests set `segment_ms` to an hour, and the simulator to 5 s (110) | The first keeps their workload as it was, and the second adds to it |
| The sequencer's fake disk flips no bit in `reserve`, and leaves it out of sizes and versions | The file holds nothing and is never read |
| `damage_that_shows_late_in_a_restore_is_waited_for_if_the_sound_backups_are_too_old` spoils only parts with updates | Other parts are fetched early, which is not its case. Its demands are the same |
| `status` is asked until it succeeds, and three waits and `scripts/test` have deadlines (506) | `status` gets the same patience as every other wait. The deadlines are stricter |
| The outside check's C2, C10 and O1, and its `govern`, which is not repeated (505) | Stricter. The short form gives one `govern` the time that its fifteen tries had |
| A5 leaves an `OVERLOADED` cancellation to F16 | Stricter in the long forms. The short form has no F16, and excuses it as before |
| The outside check does not wait at its close for a deal whose coordinator's own instruction was never taken | Such a deal cannot settle. It must also show as unmatched |
| The simulator's back offices accept `ID_CONFLICT` for a party that is both coordinator and side (219) | Only once that call's own time has passed, and the party has a later one in its other role. `REFUSED` was the wrong answer then |
| The expected failure of bug 140 is a narrower case | Its old case must now pass |
| `known-issues` passes over the scripts of 117, 415 and 417, whose cases are fixed | Their demands are unchanged, and what is left of those bugs has other tests |
| New fields, arguments and visibility, and the member's name in the tests of `curl` and Python (402) | No demand changed |

No seed was changed or dropped, and `failed-seeds.txt` only grew.

## The promises

Each of the 187 promises that were listed at `544b398` is in [the list](../../checks/promises/PROMISES.md) word for word. The other documents say less than they did in these places, each with a fix:

- After a theft of keys, an instruction whose very legs were moved shows as settled, even if it had shown another end (217). That end was final but untrue, and I3 asks for both.
- Cancellations and revocations outlive `resume-log` (415). L9 says that nothing after its offset has happened, and U3 that these are never lost.
- A coordination that sees that a side is not ready no longer always expires under overload. If its last attempt timed out, it may fail with `OVERLOADED_UNTIL_DEADLINE` (209).
- A coordinator whose call runs out of time while its other role stands is told `ID_CONFLICT` in more cases, though its terms were faithful (219).
- Beyond 1 MiB a day, a node keeps no legs or memos of aborted trades that nobody agreed to (406).
- A member may exceed its quota by an overdraft, for cancellations and revocations (315, 316).
- A waiver gives up a range of requests, where it gave up one (413).
