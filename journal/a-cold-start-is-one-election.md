# A cold start is one unanimous election

Once most sequencers have started, all stop and vote for the latest stamp on any disk, and nothing is served until a leader's own stamp is committed. This ends bugs 4441, 1381, 1190 and 1192, and deletes the guesses that they were left by.

## The problem

After most had started, each replica took its own floor, and Raft then elected by its own order of logs. That order counts an election's entry, and old disks can hold an election too. So they outranked a real disk that was put back a moment later.
Five patches each guessed, from terms and offsets, whether a log that ends later was a real disk or a deposed leader's: halt, refill, give way, or end the replica. The two leave the same bytes, so each guess was wrong in one of them.

| bug | the guess | when it was wrong |
| --- | --- | --- |
| 4441 | A real disk halts the log if old ones have held an election | It was back before that election, and was outvoted after it |
| 1381 | A replica drops an election that has passed a tail over | It had kept running, and so never did |
| 1190 | Tails that leave no majority are real disks | They were a deposed leader's, and the log halted for nothing |
| 1192 | A disk that goes beyond a cold start missed it, and must end | It was one old copy, which the fault model allows |

The simulator had two seeds of this, which were traced with the released build. In 155005029011, three of four disks go back, and a real one is put back 0.2 s after the last of them has started and 0.7 s before a leader stamps. That is 4441.
In 180205010008, a leader stamps alone for 0.35 s while the three others are down, and is wiped. During the cold start that follows, it gets a copy of its disk with that tail. It was the only bad disk, and the guess of 1530 raised `LOG_LOST`.
The seeds draw other runs now, so each is staged as a test.

## The two rules

**The log goes on with the later stamp in both histories,** so nothing needs to be told apart. An election that has stamped nothing has decided nothing that a member has seen, and may be forgotten.

1. **The ballot** (`consensus/rollback/cold_start.rs`). A replica whose round finds most replicas unconfirmed stops, even if it has kept running. Once all have stopped, the first proposes the latest stamp under a new term.
   All must vote, each in the very stop in which it was seen. Every holder of that stamp then puts one empty entry of the new term after it, in place of any elections. That entry is everybody's floor.
   A replica is confirmed only by a committed stamp of its present term, so a restart before the first stamp begins it all again. The leader still needs a witness.
2. **Nothing rests on an election's entry** (`consensus/decided.rs`). Raft commits a predecessor's tail with the new leader's election entry, and the first rule may forget that entry. So the tail is applied, but not served, archived, noted or marked until a stamp follows it.

The first rule alone loses a commit to one bad disk. A successor passes a tail over, and alone has its first stamp. That disk is old at the next cold start, which revives the tail, and serves it. The real disk is back at the one after, and its stamp is later.
`a_revived_tail_is_neither_served_nor_archived_until_a_stamp_follows_it` stages that.

Only an empty entry and a term reach the disk, which every earlier build reads. So both rules are in force under old formats too.

## The model

A search in C++ came first. It held for four replicas with three elections (81 million states) and six with two (79 million), and caught eleven weakenings. It left out whether a cold start ends.
`models::ballots` is that model for the rules as they were built. Its tests search 35,000 to 1.4 million states each, for three, four and six replicas, with bad disks, with a ghost, and with any number of old disks.

| taken away | what breaks |
| --- | --- |
| Rank by stamps, and not by terms | A commit that a real disk shows is outvoted |
| All stop, and none just joins a sitting leader | The same |
| Serve only after a stamp | The loss above, within the fault model |
| All have stopped before any votes | Two vote, restart and go on by themselves, and the third then counts their votes |
| All vote, and none may be absent | A loss within the fault model |

The C++ search also refuted a first draft, in which each replica dropped its own last elections and a failover served at once. That loses a commit beside one ghost.

## Options, and wrong guesses

| option | verdict |
| --- | --- |
| The replica with the latest stamp asks for the votes, and alone appends the entry | The design as it was modelled. But if its disk is full, or it dies before it has copied the entry, nobody can reach the floor, although others have the same log. Choosing among equals by their health makes two duel on slow disks |
| **Any replica proposes, and every holder appends the same entry** | Chosen. Raft then elects among the holders as usual, and the proposer needs no disk |
| No votes: two equal rounds are enough | By reading, two replicas can then both win across a restart, and the later term may have the shorter log |
| Votes as new messages | Answers already carry a report, and the rounds already repeat. A vote is one more field |
| A ballot names each voter's *run* | The first build. It passed every storm. The model refuted it in 16 steps, since a replica can go on and stop again within one run. A ballot now names each voter's *stop* |
| Followers learn only of decided commits | Then only a leader would hold anything undecided. But followers could not apply their logs during an audit, nor judge a member's position |
| The log alone says nothing of what is decided | A follower that is far behind could archive nothing until it had caught up, and might fill its disk first. So what preceded the last epoch, or the last 24 entries, counted as decided. The first half was wrong ([bug 6150](bugs/6150-a-revived-tail-passes-for-a-lost-commit.md)), and each stamp now says it |

Reading found one more hole. A leader that runs on from a snapshot makes two branches of one term, and the longer may be the uncommitted one. The ballot's entry would have put it beyond [the prefix rule](prefix-rule.md).
So a replica drops stamps that the others' logs rule out before it votes.

The simulator found a second: a new leader's first status told members the time of the undecided tail. It now tells that of the last decided entry.

A test of overload marks failed at first. A replica that had kept running used to win the election, by accident of its timer, and it alone knows what members have reported and what time it is. It now campaigns first on purpose.

A doubt now names the term in which it arose, and any later stamp answers it. That replaces the comparison of wall clocks and runs by which a late doubt was told from a new one.

## That it ends

The model does not show this, and an earlier patch for 1381 hung. So two storms run the cores in simulated time, with three to six replicas.

- `a_cold_start_ends_whatever_has_interrupted_it` drops up to eleven restarts, pauses, cuts and restores into the ballots, with a tenth of all messages lost and repeated. All of 300 new seeds ended within 20 s.
  At first 13 of them failed with `SEQUENCER_REPLACED`. In each, a replica had been told of a restore while it was stopped. One that has yet to claim its seat may then never do so, by design. The storm now starts such a replica again, as its service would.
- `a_loss_of_power_everywhere_needs_no_operator_although_members_stay_down` cuts the power under load, and boots the sequencers in any order with every member down. All of 300 new seeds, 100 of them with four or six replicas, committed again within 4 s of the last boot, with no operator and nothing lost.

A replica in a crash loop voids each ballot. `run` doubles its pause before a restart up to 10 s, which is longer than a cold start.

## What it costs

These are milliseconds of simulated time from a leader's death, as the median and the longest of 25 failovers. "Last" is until a reader has the dead leader's last entry, and "next" until it has one that was sent then.

| replicas, and the delay between them | the leader | last, before | last, after | next, before | next, after |
| --- | --- | --- | --- | --- | --- |
| 4, under 1 ms | its process ends | 15, 308 | 122, 351 | 117, 354 | 122, 351 |
| | it falls silent | 142, 149 | 147, 153 | 271, 271 | 219, 219 |
| 6, under 1 ms | its process ends | 14, 299 | 123, 357 | 116, 303 | 123, 357 |
| | it falls silent | 141, 147 | 147, 151 | 224, 224 | 172, 172 |
| 6, 10 ms each way | its process ends | 206, 366 | 248, 460 | 271, 430 | 248, 460 |
| | it falls silent | 203, 216 | 246, 259 | 267, 280 | 246, 259 |

`a_failover_serves_the_last_commit_and_the_next_within_half_a_second` prints them. Where "next" has fallen, the cause was not traced, and no gain is claimed. The main job was not timed.

The first stamp waits for the dead leader's lease, about 0.12 s. So does every new commit, which is why those cost 7 ms at most in the median. The old leader's last entries, and a reader that subscribes just then, now wait for it too. While a leader runs, the rule adds one comparison to a turn.

- If one sequencer dies and another restarts between a cold start and its first stamp, the log waits for the dead one, or for its retirement. Before, that window closed about 0.1 s sooner.
- Most restarting under a leader that kept running now takes an election, where that leader used to go on after its audit.
- A real disk with an unmarked commit, which turns up after a fork has stamped, is refilled where it was often turned away. Its entries are copied aside, and `LOG_DAMAGED` is raised ([628](what-no-rule-can-tell-apart.md#628-a-real-disk-turns-up-after-a-fork)).

In return, a real disk that is put back before the first stamp needs no `resume-log`, unless a witness has proved a loss meanwhile.

## What was deleted

`loss_among_old_disks` but for its proof, `give_way_to_a_tail`, `settled_term`, `PassedOver`, `would_lose_stamps_to`, `was_absent_from_a_cold_start`, `may_overwrite` with its audit without a commit, `skip_lost_terms`, the stale doubts, and the second form of an answer. That is about 500 lines, and as many are new, where the study had hoped for 100. The simulator's exemption for a disk that missed a cold start went too.

## The tests that changed

- Eight tests put a real disk back before a stamp, and demanded a halt and an order that keeps its commit. They now demand that the commit is kept with no operator and no alarm.
- The test that a disk with an unmarked commit is turned away now demands the copy and the alarm. The three tests of a tail from before a run could no longer set up, since a cold start now keeps that tail. Two others take their place.
- The test of time after a cold start without an entry had the leader die. It now demands the wait for that leader, and then the same bound on time.
- Two tests of overload failed, since they draw their workload from the generator that also delays messages, and a start now sends more. They now draw from the place in that stream where they drew before, so their workloads are unchanged.
  They hold by luck of that workload: `a_burst_of_most_of_two_seconds_work_is_read_within_five` passes for 5 of 20 seeds both before and after, and the test of a sudden overload for 6 of 12 before and 8 after.
