# The runs of the outside check, through format 4

[The list of promises](../../checks/promises/PROMISES.md) opened with this record until format 5. It is kept whole, and says what was known then.
[The next review](review-promises-across-format-5.md) goes on from it.

## The result

The last commit checked was `7060b90a`. The nodes' code has changed since by the fix of bug 940 (`e1eaa3f9`), which this check has not seen.

**Of 198 promises, 17 are broken, and 181 held as far as each verdict says.** A promise is broken if a record of real processes shows that, or if a
[known bug](../../README.md#known-issues) breaks it. [checks/breaches](../../checks/breaches) reproduces most bugs under their numbers. At `544b398`, 68 were broken.
These runs found six bugs. 292, 293, 294, 296, 392 and 393 have been fixed. The checker read source only afterwards, to name the causes of 294 and 393.
The next checker found 600 and 602 to 604, and read source first: for the breach of F3, for how a submission is framed, and for what makes a log heavy.

The verdicts were written at `69a560d`, unless they name another commit, and the repeat at `5b2be06` broke no further promise. Bugs that were fixed meanwhile count as fixed on the word of their own tests. The machine was shared and starved, with a load of 40 to 800 on 32 cores, so no run says anything about speed.
The nodes kept their data in memory, since the disk stalled for up to a minute, but for the rows that say otherwise. The builds were optimised debug builds unless a row says otherwise.

| commit | run | seed | result |
| --- | --- | --- | --- |
| `7060b90a`, release | all ten forms, the scenarios and the scripts, with the 81 first scripts three times each | from 14101 | **I20 broken**, by 941: the script of 209 failed in two runs of three, at a load of about 150. So did the build of `546e983` beside it, and the cause was not established. Eight forms held, over 70,613 trades. Wide, and extended and wide, were cut off while their records were judged. Those same records were judged to the end afterwards, and all rules held, over 50,232 trades. Six runs could not set up on the starved machine: 318 all three times, 307 and the copy of 310 once in three, and *followers-take-over-a-heavy-log*. The other runs of 307 and 310 held, and 318, 310 and that scenario held in one run on a calmer machine. Three first scripts and one first scenario no longer apply, and their copies held otherwise. All else held, also the cases of 800. No `bench` at a high rate was part of it |
| `546e983`, release | 16 new scenarios, for the rarer remedies | | **B1, B2, C2, C4 and U1 to U3 broken**, by 800: *no-witness-comes-back* went on with no witness, and a script then had the same cash paid twice. The checker read source to find that script. Three remedies were incomplete, and have been corrected. All else held |
| `546e983`, release | all ten forms, the scenarios and the scripts | from 13101 | All ten held, over 110,326 trades, at a load of 160 to 280. The script of 603 showed **I19 broken**. Three first scripts and one first scenario no longer apply, and their copies held |
| `546e983`, release | `bench` with twins: four times offering 12,000 a second under random faults, and once 10,500 with three faults | 90212, 13201 to 13203 | Every guarantee held, but the runs had one or two cores. The four committed 232 to 1,968 trades each and the last 95,262, so none is a run above 9,000 a second |
| `5b2be06`, release, partly on the disk | all ten forms, the scenarios and the scripts. Plain and lost were on the disk | from 11401 | All ten held, over 130,291 trades. The script of 101 failed, by 605, with no outcome contradicted. *two-builds-meet* failed with a build from before the last changes to format version 4, and held with `a3cae25`. Three first scripts and one first scenario no longer apply, and their copies held |
| `69a560d`, partly on the disk | all ten forms, the scenarios and the scripts. Wide, lost and large were on the disk | from 11201 | **S11 and I19 broken** in harsh, by 602 and 603, **M4** by 604, and **P5** by 600. All else held, over 119,614 trades. One case of `KEYS_STOLEN` wrongly expected that no node still had any pruned leg, and held at `40f74a1` without that |
| `ac11f11`, release, partly on the disk | all ten forms, the scenarios and the scripts. Plain, harsh, lost, governance and `rehearse` were on the disk | from 11101 | All held, over 128,210 trades, but for the script of 296. Governance gave no verdict on C12, by [the check's fault](../bugs/601-two-races-in-the-outside-check.md), and held when its record was judged again |
| `ac11f11`, release | 14 new scenarios: the rest of the runbook, tapped links, a heavy log, a replay's figures, and Prometheus | | **P5 broken**, by 600. All else held. Steps 4 to 6 of `KEYS_STOLEN` held too, in five cases, with a thief that was built from the product's crates and is not kept here |
| `ac11f11`, release | all ten forms, the scenarios and the scripts | from 8101 | **F3 broken** in one case of 152 in wide: a participant that could hear but was not heard said that it waited for "a sequencer", and never for a leader. The script of 296 showed **I19 broken**. *metrics-count-truly* found no alarm in one node's log, having waited only for another node to raise it. All else held, over 151,984 trades |
| `31616da`, release | all ten forms, the scenarios and the scripts | from 7101 | **I19 broken** in harsh, by 296. All else held, over 139,583 trades in the ten forms. Three first scripts and one first scenario no longer apply, and their copies held |
| `75ddcca` | short, and the script of 293 three times | 1 | all held |
| `1538c26` | plain, wide, extended and wide, and harsh | 4601 to 4604 | all held, over 23,756, 21,073, 21,547 and 18,975 trades |
| `1538c26` | lost, large, governance, short, `rehearse`, and the run of full disks | 4605 to 4610 | all held |
| `1538c26` | the scripts of 293, 294 and 393 | | **I19, T4 and F4 broken**, the first in one run of four |
| `fb9d4e3` | plain, wide, and extended and wide | 4401 to 4403 | all held, over 23,371, 20,848 and 22,547 trades |
| `fb9d4e3` | lost, large, governance, short, and a run of only full disks, long outages and wipes after rotations | 4405 to 4408, 4410 | all held |
| `fb9d4e3` | harsh | 4414 | **F4 broken**, by 393. All else held, over 19,170 trades. An earlier run, 4404, could not unmount a disk, and gave no verdict |
| `fb9d4e3` | `rehearse` | 4409 | **T4 broken**, by 294. Every rule held, but no sequencer was moved, as the check's own client had the governor's folder |
| `fb9d4e3` | 56 runs of scenarios | | 55 held. *way-on-past-changes-of-governance* took a segment's name for the archive's end, and now reads the checkpoint's |
| `fb9d4e3` | the 81 scripts that first showed the bugs, and 19 later ones and copies | | 97 held, and three could not set up. Of those, 112 and 404 assume the old format, and their copies here held. 310 had lost its trigger, and its copy has a new one since |
| `c9d8ea8` | harsh, lost, and extended and wide | 4304, 4305, 4303 | **I19 broken** in the last, by 293. All else held |
| `02b9f3e` to `a62cb1e` | short, 27 times: also on one core and on two, and with threads and syncs stalled for up to 2.5 s | 1 | 26 held. Under the longest stalls A4 failed once, which was the check's fault |
| `02b9f3e`, release | wide, lost, large, governance, short and `rehearse` | 4202, 4205 to 4209 | all held |
| `02b9f3e`, release | the scenarios and scripts | | The scripts of 209, 290, 291, 376 and 390 were broken, and have held since their fixes. Three scenarios failed by [their own fault](../bugs/505-the-outside-check-excused-too-much.md) |
| `02b9f3e`, release, on the disk | plain, wide, extended and wide, harsh, and the run of full disks | 4101 to 4104, 4110 | **I10 broken** in three, by 292, and **Q3** in one, by 392. I8 failed once, which was the check's fault. F3, F4 and M3 missed their limits while syncs took seconds. No rule on commits or reads failed |
| `f7c0899` | harsh, extended and lost | 3021 to 3023 | all held, over 35,141, 29,232 and 4,176 trades |
| `30c067f` | extended and wide, large, governance, and lost twice | 3015, 3014, 3012, 3010 and 3011 | all held. The script of 376 showed **G10 broken** |
| `d5093a6`, release | `rehearse` at full size, with 150 participants and a twin, at 4,000 and at 500 trades a second | 3013, 3006 | All held, over 439,811 and 69,917 replayed trades, while nodes were killed, frozen and wiped |
| `d5093a6`, release | a replay of 10,500 trades a second among 8 participants and a twin, with four faults | 3009 | T1 to T3 held. Of 315,138 trades 300,862 committed, at a rate that was often below 9,000 |
| `d5093a6`, release | `rehearse` at 10,000 trades a second among 8 participants and a twin | 3008 | The ledger was overloaded, and the faults came after it had slowed. E2 failed, since two of its probes got `OVERLOADED` and were not sent again. All else held |
| `e71ba06`, release | `rehearse` at full size, on a starved machine | 3004 | No verdict on the books. A member was wiped just after a rotation and waited for an operator, which is **bug 314**. 27,697 fundable trades were told `EXPIRED`, nearly all in the first 25 s amid many elections, which fits **bug 209**. Both have been fixed since |

## Earlier results

These runs were of a debug build, while the bugs were being fixed. The bugs that they name have been fixed since.

| commit | run | seed | result |
| --- | --- | --- | --- |
| `fbc9a9e` | large, governance, lost and short | 2064, 2065, 2062 and 1 | all held |
| `fbc9a9e` | short | 4 | No verdict. It was ended while it waited for a deal that could never settle, which was the check's fault |
| `fbc9a9e` | harsh | 2061 | **G10 broken**, by 314. The flood was too slow to fill the archive in time, which S11 counts as a failure. I15 missed its forgery, which was the check's fault. All else held |
| `fbc9a9e` | extended and wide | 2063 | G10 failed twice. Once the node had died before the rotation, which was the check's fault, and the other time that record cannot tell. All else held |
| `fbc9a9e` | the 30 scenarios | | all held |
| `fbc9a9e` | 87 scripts of `checks/breaches` | | **175, 209, 275 and 331 are broken**, and 307 and 310 could not set up. The script of **375** broke in one run of three |
| `057c335`, `cd5fd4b` | lost | 2052, 2042 | **bug 375** in both, after which the ledger stayed halted |
| `eca9362` | extended, and short with an episode for Q1 | 2031, 1 | **bugs 175 and 275** |
| `23dead2` to `cd5fd4b` | harsh, lost, wide, extended and wide, large and governance | 2001 to 2043 | No other bug than those that were then open, as [the journal](../bugs/505-the-outside-check-excused-too-much.md) lists |

The following runs came before the bugs in the tables below were known, and met none of them but 315, which is breach 15 here.

| commit | run | seed | trades | result |
| --- | --- | --- | --- | --- |
| `dac49ad` | plain, with the seed that had shown breach 14 | 1011 | 31,022 | all held |
| `dac49ad` | extended, wide, and both | 1042 to 1044 | 30,155, 31,277 and 30,809 | all held |
| `dac49ad` | lost, large, governance, `rehearse` and short | 1045 to 1049 | 2,391, 13,520, 10,571, 2,715 and 1,620 | all held |
| `cff0310` | plain, extended, and extended and wide | 1021, 1022, 1024 | 28,150, 27,987 and 27,838 | all held |
| `cff0310` | wide | 1023 | 26,843 | I10 failed, which was the check's fault. Judged again, all held. Its record has breach 15 |
| `cff0310` | lost, large, governance, `rehearse` and short | 1025 to 1029 | 2,015, 12,321, 8,157, 1,496 and 1,683 | all held |
| `3343e91` | plain | 1011 | 29,863 | **breach 14.** E1 failed too, which was the check's fault |
| `3343e91` | extended and wide | 1014 | 25,316 | **breaches 14 and 15.** I10, E1 and A5 failed too, which was the check's fault |
| `3343e91` | wide | 1013 | 26,038 | I10 failed, which was the check's fault. Judged again, all held |
| `3343e91` | extended, lost, large, governance and `rehearse` | 1012, and 1015 to 1018 | 27,235, 2,389, 14,550, 10,669 and 3,491 | all held |
| `8c3f3a8` | wide and relayed, with only the episodes for F8, F9, Q1, Q2, M3, I17, I18, E4 and G4 | 906 | 6,728 | no breach |
| `de7147a` | short, on two cores that were shared with two busy processes | 1 | 1,265 | all held |
| `7a4ea28` | extended and wide | 905 | 25,466 | all held |
| `25e018a` | lost | 904 | 2,305 | **L4 broken**, and held from `5aedc3e` on. After old disks were put back on a quiet ledger, new trades committed. L3 failed too, as the check took an offset of those new trades for an abandoned one |
| `25e018a` | large | 901 | 20,605 | S7 failed, which was [the check's fault](../the-outside-check.md#closing-a-second-readers-gaps). All else held |
| `25e018a` | large, with S7 mended | 901 | 15,985 | all held |
| `9fd0144` | plain, and wide | 801, 802 | | **No verdict.** After 43 episodes the check crashed in each, as it tried to flip a bit in an empty file that an interrupted upload had left |
| `9fd0144` | the same two, with the check of `4130d62` | 801, 802 | 22,203 and 24,250 | all held |
| `9fd0144` | extended and wide | 803 | 20,450 | all held |
| `9fd0144` | wide and relayed | 804 | 21,168 | all held |
| `9fd0144` | `rehearse` | 805 | 2,997, beside 16,175 replayed | all held |
| `9fd0144` | lost, and short | 806, 807 | 2,054 and 1,400 | all held |
| `c94ab3c` | wide and relayed | 709 | 17,850 | all held |
| `f6eb1ef` | extended and wide, `rehearse`, and lost | 701 to 703 | 17,399 in the first | all held |
| `1bcfd08` | plain | 6 | 16,956 | all held |
| `af48c45` | plain | 631 | 17,635 | breach 13 |
| `af48c45` | wide | 632 | 15,698 | breach 13. S5 failed too, as the check's own `govern` found its folder in use and rotated nothing |
| `af48c45` | extended and wide | 633 | 16,222 | breach 13 |
| `af48c45` | wide and relayed | 634 | 15,433 | breach 13. F3 failed and F6 was untested on a limit of the check's own: at a load average of about 165 on 32 cores, 15 s of flooding did not fill the backlog |
| `af48c45` | `rehearse` | 635 | 1,132, beside 16,181 replayed | all held |
| `af48c45` | lost, and short | 636, 637 | 1,119 and 1,017 | all held |
| `3c8a98e` to `67761fb` | every form | 601 to 626, and 1 | | Breach 12 in the four long forms at `3c8a98e`, and breach 13 twice, by chance. F3 and R3 failed once each, which was [the check's fault](../the-outside-check.md#the-checks-own-history). All else held, but for rules that lacked the answers of a node that had exited |

| | what happened | rule | now |
| --- | --- | --- | --- |
| 11 | Noise, handed in as a sealed trade, got the retryable `STALE_REGISTRY` in 22 tries of 3,000 | E2 | fixed in `eed7adf`, say the authors. A run tries it once, so its absence shows little |
| 12 | A wiped replica never restored from S3 if one object took more than 30 s to arrive | S1 | fixed in `7f9a2fe`, and held since |
| 13 | A wiped participant whose keys had been rotated before exits with `MISSING_KEY` if they are rotated again while it waits to restore, although its seed file has the key. It comes back when it is started again | F4 | fixed in `917b3ba`. The episode that showed it every time has held since |
| 14 | A node that had read the raising of its quota still answered `QUOTA_EXCEEDED`, for about a tenth of a second | Q1 | fixed in `dac49ad`, and held in its four long runs. It had shown in only two of eight, so that is weak evidence |
| 15 | While a member is over its quota, `CancelInstruction` at its node can fail at once with `OVERLOADED`. [The page](../../docs/operate/quotas.md#a-members-quota) says that cancellations are not refused, but wait | Q3 | This was [bug 315](../bugs/315-cancellation-over-quota.md), which is fixed. Q3 has held since |

**Earlier checks** found ten breaches, and none has come back. The worst were two ways in which one id paid twice, and an id with two outcomes. Of the last two, an alarm
that a reconnection cleared (M2) is fixed too, and that a lapsed instruction can be given again is no longer promised. Those checks missed ten wrong answers and losses
that others then found at `33de29a`. [The journal](what-the-outside-check-missed.md) says why, and shows the rule that now catches each on that build.

**At full size, in one run** at `e973c49` (seed 415, no rule broken), 150 participants were offered 4,000 trades a second for 420 s. A sequencer's, a mediator's, an object server's
and two participants' virtual machines lost power in turn, with their unsynced writes, and later all but the clients' did at once. A sequencer was cut off,
one machine was not heard, one was paused, and one was destroyed and replaced. Of the replay's trades 1,589,962 committed, 34,403 aborted, 55,196 were refused
and none was left unknown. The replaced machine, which was away for about a minute, cost 54,357 of the fundable trades. The longest gap between commits was 5.9 s.
At the end no disk, log or memory on the nodes' 23 machines held a memo that it should not. The destroyed disk was not searched.

**That run on separate machines has not been repeated since, and did not try** any rule from C10, A7, I10, X3, E3, F8, G4 or M3 on, the rules S, Q and L, the present life cycle of instructions or the present store, early verdicts, a rotation of keys, a moved clock or the pruning of history. H1, H2, V3, A3 to A6, P2, P3, F1 to F3, F5 to F7, M2, G3
and the rules marked (e) were judged on one machine only, though `search.py` stands in for P2 and P3. Read [the known limits](../../checks/promises/PROMISES.md#known-limits) too.

The table of results also names a *relayed* form, which went when the setting `relay` ceased to have an effect.
