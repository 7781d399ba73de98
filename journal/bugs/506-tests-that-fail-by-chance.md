# Bug 506: tests that could fail by chance, or hang

**How it showed.** Under `checks/breaches/jitter.c`, which stalls threads and syncs, several tests failed although the system had kept its promises. Others waited with no deadline.

**What caused it, and how it was fixed.**

- `governance/main.rs` asked `status` once. It now asks until the same answer comes, within the usual patience.
- `support/trading.rs` unwrapped an error that the API calls retryable. It now tries again on those errors alone.
- `hostile/thief.rs` and `hostile/quotas.rs` waited with no deadline, and now have one.
- `scripts/test` gives every test binary and the outside check a deadline, so a hang fails with a name.

**Which test shows it.** These are changes to tests. The test of lasting overload failed because of [bug 209](209-expiry-said-under-overload.md), which was the system's fault.

**What it cost.** Nothing.

## The floods, and a machine that starves a node

**How it showed.** The tests of floods demanded that no honest call is ever held. At a load average of about 200 on 32 cores, 5 of 18 floods failed, four of them for a call that was held for `NODE_SILENT` and then committed.

**What caused it.** We recorded whom the leader struck off, beside the kernel's count of each thread's time. A participant that was struck off had typically run for 2 to 6 ms while it waited 150 to 490 ms for a processor.
It was silent indeed, and [holding the call](../../docs/concepts/protocol.md#held-calls) is what the node should do then. The test blamed the flood for it.

**How it was fixed.** `hostile/starvation.rs` reads that count while the attack lasts. A call that was held for `NODE_SILENT` is excused only if, during the call or the second before it, a thread of some node was kept from the processor for 100 ms at a stretch.
At most five are excused in one test. A refusal, a trade that does not commit and a stop for any other reason fail as they did. On a machine that starves nobody, nothing is excused. The flood, the trades and the limits are unchanged.

| planted fault | what the three floods did |
| --- | --- |
| A sender may be 30,000 envelopes ahead of a reader | all failed |
| For a tenth of each second, the leader strikes off any member that is 10 ms behind | two failed, one of them for a call that was only held. The third had one held call, which was excused, as the machine was starving a node then |

**What is left.** A node that is starved for longer than a call may be held gets that call refused, and the test still fails then: 2 of 36 runs did, with three copies of the tests at once and a load average of up to 280.

**More excuses were tried, and taken back.** Two floods of 36 still failed under `jitter.c`, whose pauses are sleeps that the kernel does not count as waiting, and one while the machine's disk was stalling. Each failed for one call that was held and then committed.
`536ce1c` excused three more kinds of stall, after which 48 floods of 48 passed. A second reader found that less strict, since a node that floods the disk or the processors would supply its own excuse. So the watcher is as it was, and these tests can still fail on such a machine.
The flood of votes then failed once in the whole suite, while the whole outside check ran beside it, for a call that was held and then committed.

**Two causes were in the system.** A busy member [hung up on its leader](667-a-busy-member-hung-up-on-its-leader.md), and a mediator [slept while its other threads worked](668-a-busy-mediator-passed-for-silent.md). Neither needs a thread to be starved for 100 ms at a stretch, which is all that the tests excuse.
Both are fixed, and the tests are unchanged. A node that gets no processor for longer than a call may be held still fails them.
With both fixes, the three floods and the three tests of costly envelopes passed 72 times of 72, at a load average of 150 to 230 on 32 cores. Under `jitter.c`, which puts threads to sleep for up to 0.3 s, one of 24 failed, for a call that was held and then committed.
The test of half a million names had once failed for a trade that was stopped, before those fixes. Its cause was not recorded, and it has not failed since.

**Seeds.** Of 30,072 new seeds at `31616da`, 15 failed. [Each has been diagnosed](../reviews/the-seeds-that-failed.md).

**Two more.** A test of `PRUNING_HELD` took the first text of the alarm, which on a stalled disk need not name the hostile member alone. It now waits until it does.
A test of twins once found that a replica had no need to restore. Its 20 trades are about as much as a sequencer keeps on its own disk, which is the likely cause, so it now makes 60.
The test of a disk that is older than the log failed once in the same way, and now waits in the same way. What both tests assert is unchanged.
A second reader confirmed from the code that a sequencer keeps up to three segments in memory and serves them before the archive, so the old tests did not make sure of their premise. The tests of a mediator that is left behind and of a replica's longer history rest on the same premise, and have not been seen to fail.
The test of a damaged backup did fail once, on a busy machine: the node passed over every damaged backup and then rightly read the whole log, which the sequencers still had in memory. All three now wait in the same way, and assert what they did. A second reader found them as strict.

**What a lone disk keeps.** The feed's tests kill the one sequencer whose disk will survive. One did not first wait until that disk had the test's set-up, and another asked only the feed. A disk that lags, or a leader's that has [no mark yet](898-a-lone-disk-gives-up-its-last-commits.md), would lose it.
Neither was seen to fail. Both now wait for that sequencer itself, as the third such test did, and assert what they did.

## The alarm, and peers that are as slow

**How it showed.** The tests of a slow or stuttering sequencer always demanded `SEQUENCER_SLOW`. Under `jitter.c` on the same machine, 9 of 16 runs failed.

**What caused it.** A replica [raises that alarm](../../docs/operate/recovery.md#a-replica-that-limps) only if it is twice as slow as its peers, and they stalled too.

**How it was fixed.** `faults/stalls.rs` times every sequencer's health check from outside, so that the detector is not its own witness. A missing alarm is excused only if a peer took 30 ms or more to answer in at least a quarter of the fault's rounds of 100 ms.
The fault, the load and the other demands of those tests are unchanged.

| case | runs | rounds in which a peer stalled | result |
| --- | --- | --- | --- |
| enough processor time | 8 | none | all raised the alarm |
| the same, with a planted fault: a margin of 400 ms in the detector | 8 | none | all failed |
| starved, or under `jitter.c` | 24 | 38 to 88 % in the 12 runs without an alarm | all passed |

## A second reading of those two changes

A reader who did not write them found that the attacks, the loads and the limits are unchanged, and that each test demands all that it did unless a stall is measured. Where one is, they demand less, in these ways.

- A flood may have five calls held for `NODE_SILENT`. The starved thread may be any node's, and need not be that of the member that was silent.
- A missing alarm is excused by the stalls of all peers taken together. A stall of the test's own watcher counts as theirs.

Neither excuse comes from the system under test, and neither covers a refusal, an abort or a wrong answer. The old demands were wrong on a starved machine, so the changes stand. But only a run on a machine with enough processor time shows as much as before.

The flood that calls itself `Finishes` had failed in two full runs, each time for one held call that then committed. To see whether a fix had caused that, it was run 37 times at `544b398` and 37 times at `313ece2`, side by side, at a load average of about 125.
All passed, and no call was held. Half of the trades took under 134 ms in both, and 99 in 100 under 453 ms before and 450 ms after.

**A line of the log after a node's error** once failed a test on a starved machine. That is [bug 840](840-a-line-of-the-log-followed-the-error.md).

**At `8c4b2755`** the flood that calls itself `Finishes` failed once in the whole suite, at a load average of about 200. Its watcher had seen a node starved, and the call was refused with `NODE_SILENT`. That is the case that is left above. The test is unchanged.

That load came from `scripts/test` itself, which ran the outside check and three others, each with its own clusters, beside these tests. Those now follow the tests in real time.
No test's load, limit or seed has changed.

That was not enough. At `835567c2` the test of a million mandates failed for a refused call, after its watcher had twice seen a node starved by the other tests. The floods and the costly envelopes now run with no other test in real time beside them.

## Tests that measured the machine

**The bounded disk.** `a_sequencers_disk_stays_bounded…` failed in CI. It gave the archive two minutes to hold thrice what a disk ever did. A disk keeps about twelve seconds of log, so that takes up to 2,800 trades, made one after another.
Twelve copies on a busy machine made 10 trades a second, and their disks stayed under 0.9 MB. One copy whose pace rose late passed after 113 s. So the test failed for a slow disk, to which the second sync of bug 3340 adds.
It now gives the archive 6,000 trades, which are two minutes at the full pace, and each trade must commit within the usual patience. A disk that grows fails as it did.

**The third site.** `sites_are_a_round_trip_apart…` expected no mediator at the third site, which has one. It failed whenever that site's sequencer led.

**The surviving disk.** `two_empty_disks_halt_the_log…` killed a sequencer without knowing that its disk reached further than the archive. It now waits for that, and asserts what it did.

**Too many clusters.** Each test with a cluster now takes at least two of the runner's slots, so that 32 cores have at most 16 clusters on their one disk.

### A second reading of those changes

This is a model's reading of `186e2006`, by a reader who wrote none of it and ran none of these tests.

| test | verdict | smallest change that restores it |
| --- | --- | --- |
| `recovery/space.rs` | **Weaker in its pace.** The bound on bytes is the same. But trades may be any slower while a member is down, and a slow machine gets more of them than two minutes gave it | Compare the pace with that while the member is up |
| `recovery/lost_majority.rs` | As strict. It makes sure of its premise, and asserts what it did | |
| `replay.rs` | As strict. The list is still exact, and the third site has had a mediator since `5507f55f` | |
| `api/exchange.rs` | **Weaker.** Any `NODE_SILENT` is tried again, with no evidence of a stall, even if the call had begun to wait | Try again only after a measured stall, with a fresh token |
| `an_edited_file_…` in `api/importing.rs` | **Slightly weaker.** A first run that fails or sends nothing, for whatever reason, is tried on new clusters for two minutes. The later assertions are the same | Try again only if that run is still waiting |
| `.config/nextest.toml` | As strict. No test's own load or limit changed. They put less load on each other | |

`8fb4e507` then took the change to `exchange.rs` back, and made the import's test fail if the first run ends by itself. It also bounds the pace at six times the usual, so a smaller slowing still passes. The same reader read that commit.

The limit of two minutes is now back beside those bounds. The test runs with no other cluster beside it, which adds about a minute to the whole suite.

## A flood overtook a trade by 2,121 requests

The flood of votes failed once on a very busy machine, where 2,048 are allowed. Eight runs on four busy cores did not repeat that, and their worst trade had 1,424.

**The likely cause** is in the test. It allows four windows of 512, but a sender's window is 512 plus what is on its way to the reader and what others have there (`Reader::allowance`).
A trace of two runs showed up to 759 unread requests at one reader, and up to 522 as the least of the five readers' windows. Four windows of 531 would account for the failure. That is not proved, so the test is unchanged, and can still fail on such a machine.
