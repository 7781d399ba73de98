# A second reading of changed tests

Between `33de29a` and `eeabbdc`, a day of fixes changed many existing tests, the simulator's workload and its checks, and [the outside check](the-outside-check.md).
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
| The test of a halved log ran for 3 s before the damage, after it had failed at 0.5 s (`f24b6a7`) | Yes. Damage to the last second is [a stated limit](../docs/recovery.md#when-most-of-the-sequencers-disks-are-lost) | Nothing held the limit to one second. `damage_to_more_than_the_last_second_before_a_loss_of_power_halts_the_log` does. Of ten phases, cutting the last 0.1 s off every disk went unnoticed in 9, 0.5 s in 2, and 0.8 s or 1 s in none |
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
| Attempts have no ids, expired is final, and a mismatch may cost one attempt (`e85138d`) | They were out of date | Yes, for [the new promises](../docs/instructions.md). A second commit is now found by the checker of updates |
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
| I9 is reversed, and exempts one answer after its first draft failed 5 of 90 cases (`1e052df`) | The old rule was out of date, and the draft was wrong. [Such a coordination](../docs/instructions.md#cancelling) lasts only as long as its call | Yes. Only `PENDING` from `Coordinate` with `expires_at` is exempt. I3 fails any commit of an id that was shown expired. I8 demands the `ID_CONFLICT`, though only at the replica that had shown the claim |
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
