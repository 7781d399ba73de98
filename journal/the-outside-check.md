# The outside check

Our tests are written by those who wrote the code, and share their misreadings. So the [promises](../checks/promises/PROMISES.md) are listed and checked by
somebody who may read the documents and `proto/`, and no source. The check is in Python, so that it cannot borrow a line from the nodes or from our own checker.

It first *records* what clients send and get back while nodes fail, and only then *judges* the record. So a rule that is corrected can be held against the
same record, and nobody needs to run again until it passes. Each rule is also shown a forged record, to prove that it can fail.

| what it found | why our own tests had not |
| --- | --- |
| A call got `NOT_READY`, which promises that nothing was sent, [after its send had gone out](a-send-that-went-out.md) | It was in the shell, and the simulator has its own copy of that loop |
| One id paid twice, once as an instruction with a settle-by time and once as a plain trade. A cancelled id could settle | The simulator handed each id in by one way only. Thousands of seeds had passed, and five planted bugs had been caught ([the story](life-of-an-instruction.md)) |

The second needed no fault at all: only a client that did what the documents allow, and the author had not thought of.

Its weakness is the same as ours. Its rules have been wrong too, and a rule that is changed after it failed needs a second reader. It cannot play a hostile
*node*, since that takes the wire format.

## Closing a second reader's gaps

A second reader found three rules too lenient, and five promises that no episode reached. All were argued from the documents, and then built.

| gap | what was done | what else was weighed |
| --- | --- | --- |
| I9 excused every `PENDING` from a `Coordinate` without a settle-by time | Only a call that does not wait is excused, since `proto/` lets just that one answer before the log has | |
| The forgery of I16 changed every attempt, so a rule that noticed one in a hundred passed | It changes one, whose funds covered all that was in flight | The first settled attempt. Others may truly have crowded it out, and the short form would then fail a correct build |
| Q1 excused a member for ever once its quota had been lowered | The excuse ends for calls that begin after its node has read that the quota is back | Some seconds of grace. That depends on the machine, and would hide a node that remembers its refusal |
| Reads during a restore (S6) | A party outside the books grows one store to 140 MiB, and the record keeps digests | Long memos in ordinary trades, of which the record would hold about ten copies. A bucket that is merely slow, which leaves it to chance whether a read meets a missing part |
| A token's quota (Q2) | Every stretch of calls is held to the rate and the burst, from the start of the first to the end of the last. A slow machine can only loosen that | Counting the calls before the first refusal, which depends on how fast they were made |
| Five sequencers (F10) | A form of its own, `large`, which also has the slow episodes S6 and S7 | Five in every form. Three is what most deployments have, and halts in ways that five does not |
| A polite stop, a slow link, a stutter (F8, F9) | They are the first faults that excuse no timeout in C10 | Forbidding all timeouts during them, or timing the handover. A busy machine breaks both |
| Old disks on a quiet ledger (L4) | It runs before the load of a `lost` run. At `25e018a` new trades committed within a second | |

Reading the documents afresh added I17, I18, E4, G4, M3 and S7. The short form has the stricter I9 and I16, and no new episode or case to wait for.

**One wrong guess.** S7 first looked for the member's name in `PRUNING_HELD`, and failed. The runbook says that the alarm gives the member's id. It now
requires that id, and no other. L4's episode also changed after its first run. The disks are now 3 s old, all sequencers must raise `LOG_LOST` while no
witness is up, and L3 asks for the lost trade's own offset. I2, I10 and I14 allow for `OVERLOADED_UNTIL_DEADLINE`, which no run has met yet. These changes await a second reader.

```sh
checks/promises/check target/release/harbourline 901 0 large
checks/promises/check target/release/harbourline 904 0 lost
PROMISES_EPISODES='quota|polite|stutter|slow link' checks/promises/check target/release/harbourline 902 0 wide
```

## Suspensions, quorums and three stale rules

The documents had come to promise suspensions and quorums of governors, so G5 and G6 were built at `dbbd8c1`, in a form of their own. The other options were argued.

| choice | why | what else was weighed |
| --- | --- | --- |
| A new form, `governance` | Most episodes wait for a trade that needs everybody, which a suspension stops | Suspensions throughout a wide run. That would have changed the short form too |
| The load's own parties are suspended | Every other rule then judges those trades as well. A run has about a thousand aborts as `SUSPENDED` | Parties outside the books, with a few scripted trades |
| The mediators are frozen for a second across each change | The forgeries need trades that were requested before a change and decided after it | Thawing them when the command ends. That was tried, but the command waits 2 s for them, which is the decision timeout |

**Wrong guesses.** G6 first took the registry's `edition` to count added parties, and failed. `proto/` says that it does not, so the rule now compares the whole registry
at every replica. A second reader accepted that. The first full runs then failed three old rules, and the checker at first blamed the product for I10.

| rule | what it failed | why that is allowed | now |
| --- | --- | --- | --- |
| I10 | `UNKNOWN` to a side, of an instruction that had failed with `OVERLOADED_UNTIL_DEADLINE`, in three runs | The page says "as if it had expired". The rule wanted `REFUSED`, and no run had met the case | It requires just what it does of an expiry |
| E1 | A `NOT_READY` with the status `DEADLINE_EXCEEDED`, once in each of two runs | The message, "Stream removed (Deadline Exceeded)", is in the check's gRPC library and not in the binary. So the check's own deadline must have passed as the error arrived | With exactly that status and message, only the code and the retry flag are judged |
| A5 | `OVERLOADED` to a cancellation with a good token, once | The backlog was full, and the token had opened the call | That one call may get it. No wrong token may |

They were mended in `aa95697`. A reader who had not written the change found the old rules wrong and the new ones exact. The kept records were judged again, and only Q1 still
failed. That was the product's fault, and the rule is unchanged.

```sh
checks/promises/check target/release/harbourline 1017 0 governance
checks/promises/check target/release/harbourline 1011 240
```

## The check's own history

Earlier rounds found five breaches, which were fixed and still hold: a node answered `NOT_READY` to a trade that it had sent
(E2); a change of mandates that was held up could take effect at any later time (A4); a participant twice called itself ready
though it was not heard (F3); and `proto/` said that no failed call changes anything.

Four of the check's own expectations were wrong, and were replaced after they had failed:

- A1 took the offset that answers a change of mandates for the moment of the change, which can be earlier.
- F1 expected trades to go on for a participant that cannot reach the leader. It must now commit, or say what it waits for.
- F3 looked for a wording that no page gives.
- E2 compared a request's offset with the client's clock, which offsets can lag. It now compares with offsets that clients had seen.

A later checker has read every rule, those for extended runs and the last change to E2 included, and found none unsound. C1 now
covers the submitter too, and E2 has a forgery for a send that was turned away and yet sequenced, which it lacked. It left two gaps, which C10, C11 and X3 now close.

Two more were replaced after they had failed. F3 wanted a node that is not heard to name the leader. But if its keys are rotated
meanwhile the sequencers hang up on it, and then, and only then, it may say that it waits for a sequencer. The same record was judged again.
And `rehearse` ran `up` before a killed node had ended, so that it was not started. It now waits.

The next checker read those two changes and accepted them. So too that C6 and H3 take the timeout that was in force at the request, and
that in an attached run A1 dates a change from the last offset seen. Since those timeouts are the product's word, G1 now requires that governance asked for each.

Before its runs, that checker made the rules follow the documents:

- I3 and I6 had come to accept *failed* for an instruction whose id a committed trade took first. That allowance is gone.
- I3 lets *expired* change only if the instruction had no settle-by time, was not cancelled, and the id came again with a later time.
- I4 lets a call that was answered `CANCELLED` have gone out, but only if it was open when its own party cancelled.
- I8 and A6 are new, and so are a client that lets instructions lapse and one that outstays its token. The other clients and the faults are as they were.

A further checker has read I8, I9, A6 and those changes, and accepts them. I9 was too weak, since it held while seven calls of eight failed, and now needs more taken than refused.
That checker also made the check follow the documents where they had changed:

- Standing mandates name all four rights, and instructed groups that share no leg name their `sides`.
- H3 lets `CONTENDED` come at once, but only to a trade that would have fitted a total limit without those in flight.
- F4 lets an operator vouch for a backup, and S5 holds that to a rotation.

It replaced five things of its own after they had failed. [The journal](reviews/what-the-outside-check-missed.md#what-was-wrong-with-the-check-itself) has each.

The latest checker has read those five and accepts them. When instructions got one id and one life cycle, that checker made I1 to I11 follow, and added I12 to I16 and Q1.
It changed one new rule and one new forgery after they had failed, and one episode after it had crashed. Another reader made Q1 stricter. **No second reader has yet reported on those three changes.** [The journal](reviews/checking-one-life-cycle.md) has what changed and why.
