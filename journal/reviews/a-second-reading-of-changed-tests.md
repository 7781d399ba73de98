# A second reading of changed tests

Between `33de29a` and `eeabbdc`, a day of fixes changed many existing tests, the simulator's workload and its checks, and [the outside check](../the-outside-check.md).
Somebody who wrote none of it read those changes, and asked of each whether the old test was really wrong, and whether the new one is as strict.
The [earlier reviews](fault-tests-that-went-slack.md) asked the same. The verdicts come from reading, unless a row gives figures.

## What proved less than it should

Each of these has been made strict again. None of them was hiding a fault of the system in the seeds that were then run.

| Change | Was the old test wrong? | What was too wide, and what stands now |
| --- | --- | --- |
| After three storage seeds failed, `NODE_SILENT` was excused for twice the time of a restore (`894d5dd`) | Yes. A node that is still restoring is rightly silent | It excused every trade, for up to 10 s more, even if nobody was restoring. Now every replica of a node that this trade needs must have been restoring within the usual 5 s. The longer deadline remains as an outer bound |
| In disaster seeds `NODE_SILENT` was excused from the first crash, after two widenings (`e3a9ce3`) | Yes. Replicas fail from then on | The excuse never ended. It now ends 5 s after every node has recovered |
| Votes and verdicts were no longer compared once disks were lost (`f24b6a7`) | Yes. One request can be followed by two histories | It also excused two answers on *one* history. Each answer now carries the position that its node had read, and binds for as long as the log has that position |
| Nor did a commit then have to be synced on most disks | Yes, for what the lost disks had held | It covered every later commit too, the resumption included. Now only a lost disk is excused, and only for an entry that was made before the loss |
| Forks, further losses and a head that goes back were allowed after a disaster | Yes | For ever. Now only until every node has recovered, unless a member is left without a backup |
| Three new kinds of fault share each run's faults with the old ones (`fcb5c91`) | Nothing failed | The gate's 667 seeds wiped 925 disks where they had wiped 1,203, and repaired 807 where they had 1,050. The gate and the relaying seeds now run 900 each, and demand more than 900 repairs. At `1bcfd08` the gate's wiped 1,352 and repaired 1,165 |
| The test of a halved log ran for 3 s before the damage, after it had failed at 0.5 s (`f24b6a7`) | Yes. Damage to the last second is [a stated limit](../../docs/operate/recovery.md#when-most-of-the-sequencers-disks-are-lost) | Nothing held the limit to one second. `damage_to_more_than_the_last_second_before_a_loss_of_power_halts_the_log` does. Of ten phases, cutting the last 0.1 s off every disk went unnoticed in 9, 0.5 s in 2, and 0.8 s or 1 s in none |
| A client that is told `INSTRUCTION_MISMATCH` tries on, after three seeds failed (`bba3181`) | Yes. The error is no outcome | It was accepted of any call for a flawed trade, in every seed. Now only of a coordination, in the seeds whose clients slip in naming the sides |
| The simulator vouches for a backup whenever a node asks (`dbcf4a2`) | It was out of date | A node could have asked without cause. Its keys must now have been rotated |
| The outside check takes `QUOTA_EXCEEDED` for an ordinary refusal (`53035b9`) | It was out of date | Any member could get it at any time. Q1 now demands that this member's quota had been lowered. Forms that leave Q1 out still do not judge that |

No fault was planted to show that the narrower checks of the simulator catch what the wide ones missed.

## What was sound

| Change | Was the old test wrong? | As strict? |
| --- | --- | --- |
| Thieves wait until their victims are admitted (`4c8acd2`) | Yes. Governance gives no party a host that is no member, so the seed had a registry that cannot arise | Stricter. The same commit fails a run on any stolen commit that is not applied |
| A revocation of all now also revokes the grant that it raced (`472ab6e`) | Yes. The transcript demanded the bug | Stricter. Both nodes must reject |
| A model of mandates replaces the check for pairs that never trusted (`b318f89`) | It was out of date | Stricter. The refusal of a grant is accepted only if that grant had lapsed. The gate commits as many trades as before: 7,339 against 7,185 |
| Tests grant rights, and name no sides or the right ones | They were out of date | Yes |
| The simulator's clients poll the real commands, and record `UNAVAILABLE` as lost (`4c73e77`) | Yes. That code does not promise that nothing was sent | Stricter. The codes that do promise it are now held to it |
| Expiries of 1 and an offset of `u64::MAX` became times that can be meant (`d22dc0c`) | They were out of date | Yes. The old values are now tested for `INVALID_TIME`. The driver's reads of the past stop at the first offset that it saw |
| A receipt with another version gets `VERSION_MISMATCH` (`0f072ee`) | It was out of date | Yes, for that one field only |
| Small retentions keep no spare bytes, and simulated disks keep what was synced | They were out of date | Yes. Without the first, those tests would no longer reach the archive |
| One read of the archive skips the founding entry (`f392fad`) | It was out of date | Yes. A new test holds the registry's changes to their places |
| The bound on a change of the registry went from 600 bytes to 1,000, after one had 639 | It was a guess, in a new test | It still fails if the size follows 150 members or 5,000 instruments |
| Forged heartbeats, verdicts and positions follow the formats | They were out of date | Yes. The heartbeat's control still shows that a replica would be heard |
| Pruning may pass a released member (`8f59978`), and what the store lost of a straggler (`d2aedcc`) | Yes, both are promised | Yes. Only the hostile member is ever released, and a straggler must still catch up |
| After a disaster a cancellation may find no instruction, and a disaster waits for lost backups to be replaced (`d9fef6f`) | Yes. The instruction may have gone with the history, and losing a disk with its backups is beyond the promise | Yes. Only disaster seeds are touched |
| The workload's checker streams (`80f4693`) | Nothing failed | Yes. Its planted breaches are unchanged, and it is held to the old checker's counts on 460 damaged records. It also checks the submitter. Its new spilling code was not read line by line |
| The tests of backups and of the store follow the new files (`49d0ea4`) | They were out of date | Stricter. A flipped bit may no longer set a store back. The journal's bound of 18 kB became one of 160 KiB on the whole disk |
| Attempts have no ids, expired is final, and a mismatch may cost one attempt (`e85138d`) | They were out of date | Yes, for [the new promises](../../docs/integrate/instructions.md). A second commit is now found by the checker of updates |
| The test of 300 freed instructions allows 5 s where it allowed 2 | It was out of date. A backlog now goes as fast as it is decided | The bound of 64 sends in 0.1 s is the same. The time is looser |
| The outside check strikes abandoned offsets until every node is ready (`85db54d`) | Yes. A node cannot know of the way on before it hears of it | It is longer in time, and now bounded in offsets |
| F3 accepts `BACKUP_UNVOUCHED`, a corrected coordination retries with the right sides, and S1 and S4 have other set-ups | Yes, as [their author says](what-the-outside-check-missed.md#what-was-wrong-with-the-check-itself) | Yes. S5 holds the first to a rotation, and S1's limit is unchanged |
| The outside check starts a node again that has ended (`905c0ab`) | Nothing was replaced | Yes. The exit is recorded first, and fails F4 |
| Its rules follow the new instructions, and I9 exempts a pending coordination without a settle-by time (`1e052df`) | Yes. Such a call is no instruction | Yes. I3 holds that nothing comes of it, and I8 that a claim of the other kind refuses it |
| `GetTrade` of an ended instruction says `UNKNOWN` in a transcript and in I10 (`c94ab3c`, `e47e869`) | Yes. Two seeds showed that `REFUSED` could be followed by an abort, and the nodes were changed | Yes. Each case still has one right answer |
| I16's forgery alters every such attempt, after one was missed (`91f4355`) | Yes. One forged attempt could pass for crowded out | The rule is unchanged. The forgery now shows only that some case is caught |
| The test of a thief's hidden mandate is replaced, and forged mandates carry copies (`0c5ecd9`) | Yes. It described the fault, and nodes would pass the old forgeries over unread | Stricter |

## A further reading

A third person, who wrote none of it, read the second reader's own changes, those up to `97eda43`, and again some of the rows above. Nothing was run.

| Change | Was the old test wrong? | As strict? |
| --- | --- | --- |
| The simulator's narrower excuses, and 900 seeds (`094151d`) | Yes, as the first table says | Stricter. Each excuse is a part of the one before, the old seeds are among the new, and the floor of commits is still five a seed. `44ec8e9` and `34faee0` change only the journal |
| Q1 demands a lowered quota (`3dc186a`) | Yes. It judged only the time to retry | Stricter. The excuse has no end, though: that member may get the error for the rest of the run. One probe shows that its trades are taken again |
| I9 is reversed, and exempts one answer after its first draft failed 5 of 90 cases (`1e052df`) | The old rule was out of date, and the draft was wrong. [Such a coordination](../../docs/integrate/instructions.md#cancelling) lasts only as long as its call | Yes. Only `PENDING` from `Coordinate` with `expires_at` is exempt. I3 fails any commit of an id that was shown expired. I8 demands the `ID_CONFLICT`, though only at the replica that had shown the claim |
| I2, I3, I4, I8, I10 and I11 follow the one id (`1e052df`, `e47e869`) | They were out of date | Yes, and I3 and I11 each lose an exemption. I8 now relies on a receipt, which is asked for again at the end. If neither call gets it, I8 does not judge how that id committed |
| I1, I5, I6 and the rules on aborts read attempts from `GetInstruction` (`1e052df`) | They were out of date. An attempt that aborts makes no update | **Weaker, by the design.** I6 compared a timeline with the updates, and for an aborted attempt can now compare it only with the same party's last timeline. An attempt that every timeline omits goes unseen |
| The thief's hidden mandate (`0c5ecd9`) | Yes. It accepted that the issuer's node held the mandate | Stricter. That node must now reject, before any revocation. The flood keeps its 600 envelopes of two changes each |
| The restore that is cut short gains a trade with long memos, after it failed (`5364d28`) | It was out of date. With spans, no table reached the limit of 64 KiB, so no fault happened | Yes. The limit and the assertions are the same, and it still fails unless the restore is stopped midway |
| Reconciliation alters a row of 1,024 contracts, where it altered one contract (`5364d28`) | It was out of date. That contract no longer has a row | **Weaker.** The simulator's tests of reconciliation were not edited, but they too now alter or remove a whole span. So none of these shows that one contract among many is noticed. The digest does still hash each contract. Altering a span of one would show it |
| The tests of the store's filter and size estimate, and of `AbandonedHistories`, are deleted (`49d0ea4`) | They were out of date. The code that they tested is gone, and a catalog is named for the position that it holds | Nothing that they tested remains |
| Six gaps in backups are closed (`0eddec7`) | Nothing was replaced | It only adds tests. `600416f` and `97eda43` change none |

## What the longer sweep found

Seed 2286, which no test ran, failed at `af48c45`: a sequencer seemed to have committed a log that lacked a commit. It had not. Two leaders had each made an empty entry
with the same offset and hash, and the witness took the wrong one for the parent of the next. `fc477c5` had just put the epoch into the hash, for another seed with the same cause.

## What is still thin

- In disaster seeds the clients' record is not judged at all. Only the `lost` form of the outside check judges a record across a loss.
- A store that is older than the log is rarer in the gate: 18 in 900 seeds, against 74 in 667. Reads of the archive fell from 29,091 to 17,017. The storage seeds add to both.
- A fault test on real processes shows that `slow` took effect only at a sequencer, and never that `stutter` did.
- A kept seed replays its old story only until the dice shift, which they did several times on this day. The unit test of each cause is what holds it.

To compare what a range of seeds exercises, run `harbourline simulate --seeds 667 --json` at both commits.

## The changes since `25e018a`

Somebody who wrote none of them read the changes to existing tests, to the simulator's checks and to the outside check's rules between `25e018a` and `3763c3f`.
The verdicts come from reading, unless a row gives figures.

### Weaker, and made strict again

| Change | Was the old test wrong? | What was too wide, and what stands now |
| --- | --- | --- |
| Machines that all stall at random may lose their leader once in the first 3 s (`674d692`) | Yes. It passed by its seed. A regular leader's first stall of 200 ms cannot be told from a freeze, which must be ended in 220 ms | It excused any move in that time, and still ran one seed. Now a move must fall within a stall of over 100 ms of the first leader, or 0.5 s after it. The run of 123 s stays, and 60 more onsets are drawn. The lead moved in 1 of them |
| The leader's narrow link no longer reorders messages (`561f23f`) | Yes. Replicas talk over TCP | Order had been bought by taking all jitter away. The link now has its jitter again, and keeps order. The longest waits are 52 to 64 ms, under the same limit of 75 |
| The formats test ignores a segment's padding (`a950a24`) | Yes. A sector's size depends on the disk | It dropped trailing zeros from every file of a sequencer, and the file `intact` does end in some. Only segments are trimmed now |
| `flip_a_bit` passes over an empty file (`dbe4bdf`) | Yes. A kill can leave one | It passed over any index beyond the end, and `spoil_each` had been changed with it. Only an empty file is passed over now |

### Weaker, by the design

| Change | What is no longer held |
| --- | --- |
| The outside check's I2, I10 and I14 accept `OVERLOADED_UNTIL_DEADLINE` (`4987016`) | They ask for no evidence of overload, since a node may meet some and tell no client. A node that gave this code for some ordinary expiries would pass. It must still come at or after the settle-by time, be final, and settle nothing |
| The model of overload counts what clients are told, and bounds all stops at 2.0 a trade (`f8bfae0`) | A stop that the node waits out is new, and had no bound of its own before. Clients are held to the old 1.5, and see 1.36 to 1.42. Stops are 1.58 to 1.66 |
| A missing part of a backup is noticed within eight backups (`788d00c`) | The body is the same, but above 8,192 parts the promise is longer, and no test holds it to a time there |
| One read of a store that is being restored may fetch 10,000 bytes, and not 5,000 (`8b49d58`) | Reading ahead is the purpose. It is 1% of that store, and a new test bounds the round trips |
| The fault `corrupt` passes over free files and the newest of several segments (`a950a24`) | Their middle may be dead bytes. With several segments, damage to the newest is left to the tests on fake disks |

### Sound

| Change | Was the old test wrong? | As strict? |
| --- | --- | --- |
| Two tests of a commit that a node was never sent are replaced (`bda33d4`) | Yes. They demanded books that differ | Stricter. The simulated node still fails on a commit that is not whole |
| The floods also count held calls, and the simulator judges every poll that meets a silent node (`f8bfae0`) | They were out of date | Yes. Each such stop used to be an error, which failed them |
| A subscription reports a loss 200 ms later (`8c3f3a8`), and the first time to retry is shorter (`561f23f`) | They were out of date | Yes, for the new times |
| Old disks are tested without the leader's notes (`a691cb0`) | It was out of date | Yes. The assertions are the same, a second test keeps the notes, and the disaster seeds now judge the clients' record |
| A retirement goes to a replica that has a log (`20337fd`) | Yes. An empty replica knows no governors | Yes. The order must now spread, and the command asks every replica |
| Of two rival changes only the first counts (`20337fd`) | It was out of date | Yes. Both are now in the log, and the nodes must pass over the second |
| The hostile member's trade may end `SUSPENDED`, the witness follows a chain of hashes, and the audit knows amendments (`20337fd`) | They were out of date | Yes. Every such outcome is held to a suspension in the log |
| The hand-made heartbeat gains a byte (`9a209a3`) | It was out of date | Yes. Its control still gets an answer |
| The tests of relays are deleted (`ca8e1be`) | Their code is gone | Yes. The 900 seeds keep their limits, and a member that sends as governance is still refused in a test of its own |
| Stores are compared without the rows behind the marks, and `note_deleted` is gone (`833ddde`, `480219d`) | They were out of date | Yes. Both stores were pruned before, too. `old_files.rs` shows that the space comes back |
| A stutter must be seen in the kernel (`d78b71a`), fake disks tear by sector (`089d46f`), and I9, I16, Q1 and C10 excuse less (`3308fc5`) | Nothing failed | Stricter |
| S7 looks for the member's id, and L4 ages its disks for 3 s (`3308fc5`, `4987016`) | Yes. The documents promise the id, and 2.5 s | Yes |
| A forged backup after a rotation (`9322cbf`) | No. The command was fixed | The old tests are unchanged, and one is added |
| The council's test waits for a node to list a change (`1226ebf`) | Yes. A node reads a change some time after it is in the log | Yes. It requires the same numbers |
| The gate no longer has to lose an early verdict's votes (`a4624f7`) | It was a count of what the dice exercised | Stricter. Seeds that are drawn for it must do so over 30 times, where once was enough |
| The tests of governors gain forgeries, and those of the store follow its new writes (`98c2b3d`, `243b902`, `801a633`) | Nothing was replaced | Yes |

### Two failures that came only sometimes

**A fault struck the wrong node, and the injector was wrong.** It learned roles every 50 ms, and an election now ends within 20, so "a follower" could be the new leader.
Polling faster only narrows that, and so does asking once, since any follower may be about to win. It now asks just before the fault, and lets an election end first.
The first version returned as soon as a leader answered. All others then still passed for unready, and it struck the dead leader again, in 1 run of 8.
It now waits for a ready follower too, and passed 16 runs of 16 with the second fault 0 to 40 ms after the first. The price is that a fault on a role no longer lands inside an election. The simulator's faults still do.
The old injector failed twice in other people's runs, but passed 8 of 8 here, so only the unit tests in `roles.rs` were seen to fail without the change.

**Two floods each had a call stopped at a load of 188, and the system was wrong.** The first guess was that any starved machine does that. But with 14, 22 and 40 busy loops
on the same two cores, 20 s of trades without a flood were never stopped, and the flood of votes was, with 14 and with 40. There were two causes.

- An entry holds a quarter of a sender's allowance at most, so that its reader can report in between. But a batch joined several entries, and large envelopes were counted by
  number alone. Nodes spent a second on one batch, and passed for silent. A live reader's batches are now bounded, in number and in bytes.
- With that mended, a trade timed out after a change of leader, while both mediators said that they could not reach it. A connection takes several turns to open, and the route
  gave up after three long ones. It now allows eight. That this caused the timeout is inferred from the logs.

The tests are unchanged, and **the mending is not complete**. With 4 and with 14 busy loops they now pass. With 40, the flood of votes failed in 3 runs of 3, and members
that it was not sent to lost their sequencer too. So the sequencers' own threads may be what stalls there, which was not looked into. Nor is it known which cause was
at work in the first two failures. A machine that stops a node for 400 ms fails these tests, as it would have before calls were held. To run one so, start 40 busy loops with
`taskset -c 0-1`, and then `taskset -c 0-1 cargo test --workspace --test hostile votes_as_well`.

### Gaps that were filled

| Test | The planted fault that it caught |
| --- | --- |
| `one_contract_among_thousands_is_found_…` alters each byte of one contract, and takes one from a span, on the owner's disk and on the issuer's | A digest of every eighth contract, which the older test of altered rows passed |
| `readers_stay_away_from_a_replica_that_limps_or_is_frozen_and_return_…` | A scout whose answer is ignored |
| `uploads_that_overlap_and_fail_never_vouch_for_a_hole` interleaves three replicas' uploads, in 100 seeds | Counting segments that follow a missing one. It does not prune meanwhile |

## A third reading, up to `dbbd8c1`

Somebody who wrote none of them read the last reader's own changes, and every change to a test after `3763c3f`. These verdicts come from reading.

| Change | Was the old test wrong? | As strict? |
| --- | --- | --- |
| A fault on a role waits for an election to end (`81c3c8d`) | Yes. During an election "a follower" names nobody, and it was the test's check of its own aim that failed | **A little weaker.** No assertion changed, but the second fault of `five_sequencers_order_trades_with_two_away` may now come 1 s late, and never within the election. The test accepts any commit from 0.5 s after the *first* fault, so a late second fault leaves a moment in which one with four replicas would do. Counting from the last fault would close that |
| Random stalls excuse a move only after a long stall of the first leader (`25c8d38`) | Yes. It excused any move in 3 s | Stricter, but for one edge: a stall at the end of those 3 s now excuses a move until 3.72 s. The seed is the same, but the first millisecond draws nothing now, so the stalls differ. The bound of 7 onsets in 30 is loose beside the 1 in 60 that was seen |
| The narrow link has jitter again, only segments are trimmed, and `flip_a_bit` passes over only an empty file (`25c8d38`) | Yes. Each excused more than its reason | Stricter. No limit changed |
| The scan for error codes allows digits (`f5de2bc`) | Yes. It could not see `PKCS11_` codes in the source | Stricter |
| The tests of governors, suspensions and missing legs (`98c2b3d`, `243b902`, `50623dd`, `e10eaac`, `cf5624c`) | Nothing failed | Stricter. They only add. The admission that is now spelled out must still succeed, and the split helper takes the same steps |
| A quiet archive (`a73f05a`), and reports of overload (`41ec32a`, `3c18330`) | Nothing was replaced | They only add |
| `LOG_LOST` needs two rounds that agree (`7e04b18`) | No. The system was fixed | No test changed, and the halt is as early as before. Only a kept seed holds the fix, and that lasts until the dice shift. If a replica goes away between the rounds, the alarm waits for its return |
| G6 compares whole registries, after its draft failed, and the `relayed` form goes (`dbbd8c1`) | Yes. The edition does not count added parties, and `relay` has no effect | G6 is stricter. The outside check no longer shows that a file with `relay = true` loads |

### Two benchmarks that were run again with a longer history

[Two runs](attacking-pruning-by-files.md) with `--history 1` and `--history 2` failed, and were repeated with 20. **The setting was wrong, and not the nodes.**
In each, the stream that ended had reached the moment at which its participant was rolled back (176.4 s and 94.1 s). The node came back, and had pruned
updates from 0.3 s and 0.1 s after that moment before the driver had read them. It said `HISTORY_PRUNED`, [as promised](../../docs/integrate/api.md#old-history), and skipped nothing.

The repeats are not as strict, though. They sweep every 5 s where the first runs swept every 0.25 or 0.5 s, so far fewer sweeps meet a fault. Nor do the failed runs count
as passes for the other parties: a report prints 20 examples of each breach, and that party's missing commits filled all 20. A driver that goes on from a listing after
`HISTORY_PRUNED` would be as strict, and was not built.

### Wrong answers that this reading found

| Where | What was wrong | Evidence, and the fix |
| --- | --- | --- |
| A call without an expiry, since `41ec32a` | A lagging node holds back its refusal until no earlier call can commit. It did so only for `EXPIRED`, and such a trade could now end `OVERLOADED_UNTIL_DEADLINE`. A client that then took a new id could pay twice | `overload_lets_no_lagging_replica_refuse_any_sooner` got the refusal. Both answers must wait |
| [The feed](../../docs/integrate/feed.md), undoing to an offset within a gap | A gap is one movement. Undoing it left the balances of its start, but the feed went on from its middle. It takes a lost history that is longer than the node's own | With such a gap written into the tables, a balance came to 30 where the node had 37. The feed must go back to the gap's start |
| The feed, after stolen keys commit twice under one id | `GetReceipt` speaks of the first commit. If the party was not in that, or it was pruned, the feed stopped for ever. With `--accept-gaps` it moved its offset backwards, and wrote a false movement | From reading, with no test. Both refusals must mean that this commit has no receipt |

No way was found for the feed to write a row twice, or for a counterparty alone to stop it. A member's message to itself, which now uses its credit for votes, is still paid for by some sender.

Two lesser things were left. If the last update that a node has pruned is a timeout among abandoned offsets, `--accept-gaps` asks for balances there and stops with `OFFSET_ABANDONED`,
until a later update is pruned. And a report of overload can now reach back in time or be withdrawn, so two calls about one refused trade may get different codes. Both codes are final.

## The tests of the backups since `2809736`, and the outside check's addresses

Somebody who wrote none of them read these. The verdicts come from reading.

| Change | Was the old test wrong? | As strict? |
| --- | --- | --- |
| `a_replica_that_has_restored_its_own_backup_promises_that_while_it_is_refused_room` sets a ceiling in place of a timeout (`d4b2fd3`) | It asserted the rule that was bug 361, and the timeout is no longer an input | Yes. It still demands exactly 4, which can now come only from the catalog, since the ceiling is lifted before the restore |
| The expected failure of 361 (`d4b2fd3`) | No. The system was fixed | Stricter. It demands exactly 2, where it allowed less. Its name still speaks of a timeout, which the backups no longer know |
| Three new tests in `keeping.rs` (`d4b2fd3`, `da58d52`) | Nothing was replaced | They only add |
| Each run of the outside check has a loopback address of its own (`faea8ef`) | Yes. Another program could take the port of a node that was down | Yes. No rule, limit, timing or workload changed. The address is drawn from a generator that no run's seed feeds, and child processes get it from the environment |

**The test of bug 376** now waits until the node's restore has ended before it kills the node. A second reader accepted it for the case that is fixed, where it asks for more than before, since it also checks the balance.
It is narrower in one way: a node that is killed before its restore has ended is no longer tried. That case was [bug 763](../bugs/763-a-rotation-during-a-restore-strands-a-node.md), which has been fixed and has a test of its own.
