# The promises, checked across format 5

The release after `72e20d23` added even counts of sequencers and the upgrade from format 4, and fixed some thirty wrong answers. This review brought
[the list of promises](../../checks/promises/PROMISES.md) up to date with the documents, and held the nodes to it from outside. [The earlier runs](review-promises-through-format-4.md) have an entry of their own.
The checker worked from the documents, the journal and `proto/`, and read no node's source.

## The runs

The machine was shared, with a load of 35 to 650 on 32 cores, and the runs shared six of those. The nodes kept their data in memory, and the builds were optimised debug builds unless a row says otherwise.
So no run says anything about speed. None was at full size or beyond capacity, and none had more random storms than the least that its form allows.

| build | run | sequencers | seed | trades | result |
| --- | --- | --- | --- | --- | --- |
| `2cdfb8a1` | short, twice | 3, and 6 | 1, 15015 | 1,599, 2,313 | All 72 rules held. |
| `19e5f5a6` | upgrade, begun by `72e20d23` | 3, then 6 | 15012 | 6,781 | All 90 rules held. |
| `19e5f5a6` | lost | 3 | 15013 | 2,578 | All 42 held. |
| `19e5f5a6` | short | 3 | 1 | 1,532 | All 72 held. |
| `19e5f5a6` | the reproductions of 950, 952, 955, 957, 959, 970, 971 and 973 | | | | All held. |
| `19e5f5a6` | wide | 4 | 15011 | | **No verdict.** It was ended for lack of time after 26 episodes, none of which had missed an expectation. |
| `28d60d23`, optimised | wide, with ten episodes of quorums, wipes, throttling and a suspension | 4 | 15014 | 1,459 | 76 held, and 23 had no episode. |
| A | wide, whole | 4 | 15002 | 19,834 | **F3 failed** in one case of 186. The other 98 held, I14 under its present rule. |
| A | upgrade | 3, then 4 | 15001 | 6,193 | **I5 failed** once, which was the check's fault, and C10 was untested. The other 86 held, I14 under its present rule. |
| B | lost, twice | 3, and 4 | 15003, 15004 | 1,930, 2,797 | All 42 held. |
| A, and one soon after | short, four times, the first without the new rules | 3 | 1 | about 1,500 each | All held, I14 under its present rule. |

A is `d0c8e9e2` with the fixes of deadlines and refusals, and B is a build with the fix of 898. Both are from before those fixes landed.
No run found a new bug in a node. The code has changed since `19e5f5a6`, beginning with `ba4b3785`, and no long run has seen those changes.

## What failed, and why

**A flood did not fill the backlog** (F3, seed 15002). With the object store away, the leader must come to say that it waits for it. The clients shared their cores with three other runs,
and sent only 183 trades in the flood's 15 s. The leader raised `ARCHIVE_FAILING` and stayed ready, which is right below `backlog_bytes`. The backlog itself was not measured, so that cause is inferred.
The same happened at `af48c45`. The episode is unchanged, and it held with seed 15011, where the run had its cores nearly to itself.

**A funded instruction expired** (I5, seed 15001). The first guess was a sibling of [957](../bugs/957-a-funded-instruction-was-never-tried.md). The record showed a race among the check's own clients.
One repeats any deal that is two seconds old, with five seconds to settle. A frozen leader had held the first round up, so the repeat was the first coordination that the node took.
Its one attempt met the death of all sequencers, and the deal rightly expired. I5 still counted the hour that the first round gave later.
Excusing such deals in the rule would also have excused a node that wrongly takes a later, shorter time. So the rule is unchanged, and the repeat now waits until the first round's calls are over.

**I14 failed** in that run, in the wide one and in one short one, with the rule of format 4, which knew nothing of an expiry that follows another party's. The fix of [953](../bugs/953-a-dead-trade-showed-as-waiting.md) replaced that rule, and all three records hold under it.
This review read the replacement. It admits an early expiry only after another party's instruction has ended, and after the earliest time that anybody gave. I31 now demands the converse.

**C10 was untested** in that run, since its forgeries need a slow link and a member that is cut off. The upgrade run now has both episodes.

## Do the new rules have teeth?

Each must catch a forgery in every run. That shows that the rule can fail, but not that the clients ever provoke the bug. So a wide run with three episodes was also made against `72e20d23`, with seed 15005.

| rule | what it judges | breaches at `72e20d23` |
| --- | --- | --- |
| I30 | a repeat with another deadline | 38 of 138 cases |
| I31 | a trade whose other side is out of time | 28 of 28 |
| I32 | a suspension as the obstacle | 2 of 7 |
| E10 | `REFUSED` at one twin, and then a commit | 16 of 45 |
| J3 | exact numbers, repeated keys and byte order marks | 74 of 170 |
| R8 | a register for a party that is not the issuer | 61 of 74 |
| R9 | holdings that have not been compared | 27 of 372 |
| S21 | 503 from the object store | 2 of 6, both for want of the new code. The double spend of [950](../bugs/950-a-busy-store-counted-as-damaged.md) needs old disks too, which only its reproduction tries |

## Choices

**Counts of sequencers.** The episodes assumed three. Separate episodes for each count would have left the hardest old ones unrun with four. Each now strikes as many replicas as it takes to reach the same edge:
the last that may be down, or the last disk that may be lost. With three they do just what they did, and three is still the default, so that the short form's faults are unchanged.

**The two offsets of `resume-log`.** L9 forbade any commit after the one offset that the command named, which contradicts the fix of [898](../bugs/898-a-lone-disk-gives-up-its-last-commits.md). It now forbids any after `kept_through`.
The check could then have struck all answers after `lost_after` from the record, as the documents allow. It strikes only those after `kept_through`, so a commit that a client was told of between the two must stand.
In the first lost run the two offsets were equal all eight times, and the new rule passed without meeting its case. Two new episodes leave only the leader's disk, with no member running, and the offsets then differed by 100 and 156 ms.
L13 is now untested unless they differ.

**Parties outside the books.** Amounts above 2^53 and calls without an expiry would have needed exceptions in many older rules. They go to three parties of their own, and only the new rules and those on errors judge them.

## The list

It has 22 new promises, and none was dropped. [One is narrower](../../checks/promises/PROMISES.md#promises-that-have-changed), which is L9.

- **F12 was listed as held, and is broken.** The reproductions of 980 to 984, 986 and 987 each halted the ledger in build A, with three or five sequencers. In those, one sequencer is away while another pauses, has its clock stepped, is silent for 0.75 s or restarts;
  or one does not boot after a common stop; or the ledger waits for a member that has left. That of 985, in which the store is away for a minute at the peak, could not make enough log on this machine. F1 is broken by the same bugs.
- **B1, U2, U3, C1, C2 and L8 stay broken.** [135](../bugs/135-a-snapshot-that-no-witness-contradicts.md) is fixed for four and six, on the word of its own tests. It is a stated limit for three and five, and a limit that breaks a promise counts. So do those behind P5 to P7.
- **I20 stays broken.** [941](../bugs/941-expiry-is-said-on-a-starved-machine.md) changed what `EXPIRED` claims, and not when it is said.
- **L2 is now held.**

## What was not checked

- The extended, large, governance and harsh forms, `rehearse`, the scenarios and the scripts in `checks/breaches`. Their verdicts in the list are from format 4.
- A sequencer that runs on from a snapshot of its memory (F19), `pruned_through` (R10), and a rolling upgrade (S25).
- Growth on separate machines, a feed across the upgrade, and the feed's default to another machine.
- A deposed leader whose successor has left no trace. The documents admit that an aborted trade can then commit.
