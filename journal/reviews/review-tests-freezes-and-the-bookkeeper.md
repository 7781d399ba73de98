# The changed tests, a lost freeze, lost changes of governance, and the bookkeeper

This is a model's reading of `a92647c4~1..687e2884`, by a reader who wrote none of it. **Nothing was built or run,** so each sequence below is an argument, and none has been staged.

It found one wrong answer (8200), one limit that is none (8201), and two faults in the return of lost changes (8202, 8203).
No changed test eases a fault's limit, timing or seed. Four changes are weaker. So are five tests and three scripts that nobody changed (8204).

## The tests

### Weaker

| test | what has gone | what restores it |
| --- | --- | --- |
| **Unchanged:** the tests of a governor's copies (8204) | Members now hand the same changes in, and theirs count where both agree. So these should pass even if `made_after` gave nothing: `lost_changes_to_the_registry_come_back`, `…_once_more_if_every_disk_is_lost…`, `a_change_whose_command_was_cut_short…`, `another_governors_change…`, `…too_large_for_one_request` (its mediators run), and the scripts 2103, 3040 and 3241 | Wipe each node's `data/changes` first, as the second half of `forget_changes` does |
| `pairing.rs`: a coordination is in doubt if its instruction is given up after taking it | Its successor in `api/exchange.rs` pauses the sequencers and gives nothing up. It asserts that both calls or neither are `UNAVAILABLE`, which holds without any pairing. The test that does give up cannot tell whether it hit that moment. The variant with a revoked token is gone | A unit test on `Table`, like the one for revoked tokens, which was ported |
| `pairing.rs`: no ride on other terms | Another id and another time are kept. An impatient call is not | That case |
| The audit of verdicts in `witness/ballots.rs` | It must pass over notes, but it passes over all that the mediator sends to itself. It does not hold a note against the verdicts before it. A false note costs timeouts, and no wrong outcome | Decode `VerdictsSent`, and require what it claims |
| Console: `the_id_of_a_send…outlasts_its_token_and_the_page` | After "Forget" it requires only that "Ended since" is gone. An id that fell back to "Not confirmed" would pass | Require that both are gone |

### The five that failed in CI

| test | verdict |
| --- | --- |
| `a_member_is_not_heard_as_a_replica` | Unchanged. The product's old bound on a first frame is back |
| `node::pool`, leaving and coming back | As strict. A connection moves at its next wake-up, and the test now makes sure of one. The assertions are the same |
| `forget_changes`, and the script 3240 | Rightly different. They stage a change of which no copy is left, so the nodes' copies must go too. The test of 2001 keeps those |
| `assert_resumes` in `from_releases.rs` | Rightly different. The offset may rise as members connect. It repeats only while that rises strictly, within a kept log that stays the same, so it is no blind retry |
| `feed/accounts.rs` | As strict. It waits for the commit's own offset |

### The rest

| test | verdict |
| --- | --- |
| `simulator/tests/helpers.rs`, sorted topics | As strict. It still counts each topic, and the node sorts them too. It now also races the bookkeeper |
| The script 2304 | Stricter: the `sides` that hid the bug are gone |
| The scripts 941 and 2106 | Only their comments changed. 2001 is new, and 891 never had a script |
| `sequencer/src/tests/ballots.rs`, `simulator/tests/dates.rs` | Stricter: two expected failures must now pass |
| `upgrade/saved.rs`, `witness/stores.rs`, `witness/canaries.rs`, `models::ballots`, `seeds.rs`, the workload's checker | Stricter. Each has a tighter bound or another check |
| `the_gap_follows_the_flow…`, `calendar/resolution.rs` | Rightly different. They have the new rules' exact values, and the calendar's has more cases |
| `api/offers.rs` | Rightly different, since sub-accounts now exist. Another party's account is still refused, in both fields |
| `api/silence.rs` | Rightly different. It waits for its precondition, and expects the same code |
| `faults/run.rs` | Rightly different, and a wipe must now lose something. Its comment is out of date: a mediator also keeps changes of governance |
| Five console tests that press "Yes", and one that sees "Ended since" | Rightly different. Two also check the dialog's words |
| Two releases in `late_changes.rs`, and the revisions in `clients/treasuries.rs` | Rightly different, after 6351. The latter takes its first revision from the node, so only the directed tests check that one |
| `quotas.rs`, and the scenario that holds the archive | Rightly different, after 4495: a release needs a suspension. A new test has the release without one. In those seeds the hostile member is now suspended part-way |
| All others | New cases, new fields or other names, with the same assertions |

## A lost first freeze is no limit (8201)

[The argument](../accounts-and-freezes.md#a-freeze-that-the-log-has-lost) shows that a rule stops both of two ledgers or neither. That is true, but stopping both is a rule, and the entry's own table calls it sound.
The same argument was once made for [2001](../bugs/2001-what-was-taken-back-is-lost-with-every-copy.md), which then ended by freezing all consent. So this is a choice of convenience, and no limit.

- **The sequence.** An issuer that has set nothing freezes a holder, and is told that it has. The log is resumed from before that. The holder submits with the ticket, and the debit commits. The consent that is given again is that of the very party that was frozen.
- **The cost is overstated.** After a resumption every party must already act, to give its consent again. For an owner's own freeze that may even be enough. For instruments the rule costs each issuer one opening of `*`, and the code is `awaits_issuer` without its look for an earlier setting.
- **The proof needs a lost disk, and the fault does not.** A node that still has the freeze lists it in a file, and then approves the debit. It could log the freeze again before it votes, so that twins agree.

The manual's remedy, one opening at the start, does work: such an opening is stored although it alters nothing. No test on the real core asserts the stated limit.

## Members hand lost changes back

**I found no way for a hostile member to forge, remove or block anything.** The MAC covers the bytes and the offset, and a rival must be newer. Only a real addition restarts the wait, and a member can say "nothing" only for its own certificate.
The parts that it is now sent have hashes of passes, which the roster has too. A deposed leader's tail cannot displace a change that a running member has, since that member's epochs cut the tail off.
Two others have more power than they should:

- **A governor's copy displaces the members' chain unchecked (8202).** `merged_with` lets any copy that decodes take the place of an attested change, without a look at its signatures or its age. The leader then passes over it, and the members' later changes no longer follow.
  So whoever submits an approved order can drop a rotation, or its own removal, with one unsigned copy. An honest governor can too, with a lapsed copy left from an earlier resumption. An attested change should yield to no copy that the log would refuse.
- **A sequencer can revive a lapsed proposal (8203).** `Roster::admitted` believes any first offset once there has been a resumption, whose record nobody signs. Readers cannot check the MAC. A hostile sequencer with a fully signed proposal that has lapsed appends an early offset, and every reader takes it.
  It could not before, since its timestamps must rise. `void-proposals` still stops it. SECURITY.md does not list this power.

A thief with a member's certificate can also end the wait for that one node. That matters only if no other node has the change.

## The bookkeeper

**A final `UNKNOWN_ACCOUNT` for an account that is open (8200).** `stage_later` publishes the context at once, and the rows when the batch is booked. The context counts the opened accounts.

1. One twin confirms the opening of `a/c7`. The other is busy, and has decided that batch but not booked it.
2. A call there notes `directory_size`, which counts the account already. It reads the view, which lacks it, and fails.
3. `Shared::confirm` catches up and finds the size unchanged. So it lets the error stand, which is not retryable.

The count must come from the same state as the rows. Like 7403, this is hidden from the simulator, whose shell books each batch at once. That gap is the thing to close.

I found nothing else. A batch's two parts are staged under one lock, and a flush finishes all batches first. A disk's report reads its position before it flushes.
A stream's limit rises only after the booking. The `told` position and `changed_at` run ahead of the view, which is the safe side.

## One mediator sends

I found no fault. An early verdict is only for a request that the stream has had, so disclaiming after a failed send leaves that request out of the next note. A verdict that counts as sent early has its premise in the log.
If a commit takes more than about 125 ms, notes come too late and all standbys send again. So the saving ends just when the log is slow.

## Fronts

I found no fault in identity or silence. The shell takes a trunk's origin from its certificate, a retired replica gets no trunk, and the leader checks each tunnel's pin and pass itself.
Second reports count for 1.2 s at most without a first, and only after the same checks. The leader accepts a tunnel for the mediator or governance, which no honest front opens. That is within SECURITY.md's trust in every replica, but refusing it would cost a line.

## The fixes that followed

- **8200** (`74566bc9`) reads as right. The count now rises only after the rows are staged, so a call that missed the row finds the count changed. It has no test.
- **8202** (`e0a79ceb`) closes both sequences, and opens a narrower one (8205). A hostile member withholds change C at one resumption, and a rotation then takes C's place. The log is lost again from within 60 s of that resumption,
  and every honest node that read the rotation is away. The member hands in C, which now displaces the governor's copy of the rotation. A governor's copy should win if the log would admit it and it is newer.

**Not read:** young trades, offers on helpers, the exchange's table, the fronts' backlog and window, and the bookkeeper's rules themselves.
