# The last changed tests, and the fixes for overload

A reader who wrote none of them judged these changes from their diffs, and did not run them. The question was whether the old test was wrong, and whether the new one is as strict.

## As strict

| change | why |
| --- | --- |
| The driver follows its parties during the set-up (`182c11f`) | It used to ask for history that was rightly pruned. The same streams are read from the same offset, and the closing offset is never earlier. The checker is untouched. No run now tries a stream that begins late, which the test of bug 220 does |
| The tests of bug 209 (`68409ff`, `300c2dc`) | The expected failure asked for an entry when there was no leader. Its replacement demands a mark that speaks for that time, and has a control. Two tests pass over marks of hiccups, which are now intended. The replacement reads an overloaded member's stream, and the test beside it a bystander's |
| Attempts counted apart (`5b5940b`) | Both counts are exact, and the timing is the same. The sum could have hidden a missing bond |
| One more refusal in `old_disks.rs` (`8ed7055`) | `NotResumed` was split from `NotHalted`. No order may be proposed or begun, as before |
| Members say their clocks in the sequencer's `World` (`bcbac5e`) | The real link does the same. No assertion changed |
| Spare records in `hostile/identity.rs` (`8edd351`) | The old case is the second of two |
| The archive's end in `way_on_past_changes_of_governance` (`2192d02`) | It took a segment's start for its end. The guard is now stricter |
| The test of bug 427 (`97a850a`) | The expected failure asked only that a file had changed. The new ones ask that too, and that the old key forges nothing. But the remedy is another command, for which every sequencer must stop, and `rekey-sequencer` alone still leaves the stolen key valid |
| `Stage::govern_with` drafts as its first signer (`b09d8f6`) | It is set-up, and no assertion changed |
| A4 repeats a change that was told `UNAVAILABLE` (`c355e1a`) | The rule took an unknown outcome for a known one. Its comparison is unchanged. If every try is told `UNAVAILABLE` the probe goes on as it did, so it can still fail by chance |
| The simulator's log keeps an entry's submissions (`0c721d6`) | An entry that counts again is now checked again |
| The set-up of two tests of consensus (`992f38f`), and two scripts of the outside check (`b5a5fd7`, `233d9e6`) | A leader readmits a follower, as a real one now does. A replica is restarted though it may be running, a disk is unmounted lazily, and a command that never began is repeated. No assertion changed |
| `PRUNING_HELD` is awaited until it names one member (`536ce1c`) | An alarm that always names an honest member still fails. One that does so only at first now passes, which is right if that member's backup is late |

## Less strict

- **The floods (`536ce1c`).** Three more measurements excuse a call that was held and then committed. The limit of five, the load and the ban on refusals are unchanged, and on a machine without stalls nothing is excused.
  But two of the three are not independent of the system under test. A node that floods the disk makes the test's own synced write late, and one that floods the processors makes a thread wait nine times as long as it runs.
  The evidence may also come from any thread of any node, in the call or the second before it, so a busy machine nearly always has some. There the test demands only that at most five calls are held. **The change has been taken back.**
- **The twins' 60 trades in place of 20 (`536ce1c`).** This changes a fault test's workload, and its cause is called likely and was not shown. It only makes surer the pruning that the test is about, and the count of restores is still exact, so it stands.
- **A replica with a twin may find only unvouched backups (`0c721d6`).** That failed the run at once, and now does only if the replica is not back after the calm. A wrong refusal of a backup goes unseen if a later backup ends the wait.
  *Since restored:* it fails the run at once again, unless the names in the object store show that no backup which reaches far enough has a voucher or the present keys. Nobody else has read that change.
- **The outage with a retired replica has right clocks (`0c721d6`).** A fault was taken out of a workload. The jump that it met is a documented limit, but only the expiries that it causes needed an excuse. That outage is no longer tried with wrong clocks at all.
  *Since restored:* the wrong clocks are back, and only an instruction whose time the log has jumped over is excused. Nobody else has read that change.
- **The tests of bug 425 (`c9a50fd`).** They asked that reading stop at the quota for sending, which nothing promised and which would strand a restore. The new ones are rightly of a rate for reading, but the figure is far looser: tens of MiB in place of 50 kB.
  The member's half no longer runs on real processes, and the token's half sets the rate itself, so it does not show that the default binds.

## The fixes for overload

They were attacked by reading. Two bugs came of it, [295](../bugs/295-refused-and-then-aborted.md) and [495](../bugs/495-a-second-restart-pruned-unread-history.md). The rest of this table was not reproduced.

| bug | what was tried | what was found |
| --- | --- | --- |
| 292 | `REFUSED`, and then a commit | None without stolen keys, since the coordinator's node rejects every attempt that comes after the end. An abort could follow, which is 295 |
| 220 | Restarts, long absences | 495. The documents also left out that only an hour of an absence is made good |
| 209 | A mark that changes an answer, or lies in an abandoned range | Neither. A node remembers 64 episodes of each kind and every hiccup is now one, so the code that comes with an old `REFUSED` can turn from `OVERLOADED_UNTIL_DEADLINE` to `EXPIRED`, which has since been fixed as [661](../bugs/661-an-old-refusal-changed-its-code.md). A new leader's mark is an envelope for a member that is down, which may have had none to keep |
| 370 | A recall across a change of leader; order | Nothing is sequenced twice or dropped. A read barrier can now pass the same replica's unanswered instruction, which the documents allow. It has since been reproduced and fixed, as [662](../bugs/662-a-cancellation-passed-its-instruction.md) |
| 390 | A line that starves others | Nothing |
| 470 | A count that goes below zero | Nothing |
| 392 | A wait for a quota that hides an overload for good | Nothing |

## Three allowances of the simulator

A second reader found three allowances of `9d98aba` and `817e765` looser than they need be. A jump of the log's time excused any instruction that had to settle, in any scenario and however long it had waited.
An entry that a disaster had cut off could be committed again without a majority, whether or not the archive had it. And a replica whose disk had been wrecked could end once with `LOG_ABANDONED` at any later time.
Now a jump excuses only in the outage with a retired replica, and only if it starts from an entry made in the first half of the instruction's time. The entry's MAC must be in an object of the archive. The leave to end with `LOG_ABANDONED` lapses when the disaster ends.
The dice fall as before, and the simulator's tests of seeds pass. No new seeds were swept, no fault was planted to see the narrower checks fail, and nobody else has read them.
Three things are still looser than they might be. An instruction may wait for up to six seconds before the jump. Nothing shows that the replica took the entry from the archive. While a disaster lasts, each wrecked replica may still end once with `LOG_ABANDONED`, whatever its disk holds.

Another reader then found each of the three wider than its reason, and narrowed it again. The dice fall as before.

| allowance | what it could still hide | what it needs now |
| --- | --- | --- |
| A jump of the log's time excuses an instruction | An instruction that was stuck for six seconds, and then met any jump | The jump is from the last entry before the four replicas lost power, to the first after that |
| An entry that was cut off counts again without a majority | A replica that brings it back by itself, since a note of the head holds the same MAC | The operator has given an order, and the entry is in the archive's checkpoint |
| A replica ends with `LOG_ABANDONED` | A sound disk that is turned away, which its operator would then empty | The disk has an entry that the true log lacks, or one from before the disaster that the order gives up |

Tests in `simulator/src/witness/log.rs` show the first and the third refusing what they had allowed. The second has no test of its own.

The first no longer asks that the jump begin in the first half of the instruction's time, and a third reader checked that this lost nothing. The power fails at most 3.5 s after the first instruction is planned:
0.36 s for twenty round trips, and 3 s for the retirement, or else the run fails. Half of an instruction's time is 6 s, and the others are planned later. So the new condition implies the old.
