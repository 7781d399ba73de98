# Faults on real processes

`crates/harbourline/tests/faults/`, from `e958654`. All figures are from one 32-core machine that was busy with other
work, at load averages from 30 to 180.

## The problem

`replay` could do every fault, and the checker could judge the result. But a test that only asks for "no violation"
passes just as well if the signal went to the wrong process, the wipe hit an empty folder, or no trade was under way.

## What a test demands

The driver's own word is not enough, so each claim has a witness that is not the driver's bookkeeping.

| claim | witness |
| --- | --- |
| It struck the leader, or a follower | The last thing that each sequencer had logged by `began_at` |
| A pause or a kill took | The node answered no health check meanwhile, and logged one start for each kill |
| A cut took | The node said that it was waiting for a sequencer, or for a majority |
| A disk lost data | Its files shrank. A wiped participant logged that it looked for a backup, and a corrupted sequencer that it cut its log. A mediator must lose nothing, as it keeps nothing |
| Trades were in flight | A submission began before the fault and was answered after its start |
| The ledger worked | Every bank has a commit before, and one that fell due after. Others trade on during the fault, or nobody does |

At 50 trades a second and some milliseconds a trade, most instants have none in flight. So for 100 ms around each
fault one is due every millisecond. A damaged byte became a sixth fault, `corrupt`: a test that changed the file itself
would have had to race the driver's restart.

All 47 passed at the first attempt, which proves little. So I broke things on purpose, one at a time:

| planted | caught |
| --- | --- |
| A pause that sends no signal; a cut that cuts nothing | yes: "answered"; "waited for []" |
| A wipe, and a corruption, that report lost bytes and touch nothing | yes, by the node's log |
| "The leader" resolved to a follower | yes |
| A mediator that stays ready when disconnected | yes |
| The restart rule without its floor | **2 runs of 7**, by the test of a rolled-back leader and a cut-off follower |

The last depends on who wins an election. Timed faults cannot force that, so these tests are no substitute for the
simulator and the model.

| where | 47 tests |
| --- | --- |
| 32 cores, 8 clusters at once, load 30 to 60 | 81 s |
| the same, load up to 180 | 99 s |
| pinned to 2 cores, one cluster at a time, load up to 180 | 660 s |

None failed. They do still assume that a trade can commit within three or four seconds, since a trace goes by the clock.

## One damaged disk at a time

The random schedule kept sequencer disks 30 s apart, and left the sequencers alone for 10 s after each. That was a guess
at how long a repair takes, so a slow machine could break the ledger's one assumption and have it blamed. It also meant
that no fault ever met a repair. Now the driver holds a second damage back until the first replica is ready, and
everything else overlaps. The unit test of the 30 s went, and `the_log_survives_one_lost_disk_after_another` took its
place. The guess would have been close: with a fault every 0.6 s, nodes took up to 33 s to be ready.

| run | faults | trades | committed | unknown | violations |
| --- | --- | --- | --- | --- | --- |
| `--scale 0.1 --random-faults --replicas 2`, 180 s, seed 3939105901 | 49 | 72,210 | 38,249 | 0 | 0 |
| 5 participants, 75 s, a fault every 0.6 s, 3 sequencers | 112 | 22,667 | 469 | 0 | 0 |
| the same with 5 sequencers | 110 | 22,433 | 872 | 0 | 0 |

In the first, 27,137 trades aborted as `CONTENDED`. I suspected a storm after each recovery, but a quarter of the trades
did so before the first fault too: it is the locking of whole contracts. Backups took 515 MB. Four times a participant
found its disk older than the log, and a restore took 1 to 2 s.

## Bugs

None in a node. One in the driver: it gave a node up after a minute's standstill unless a fault was on at the minute's
first or last instant, and overlooked those in between. It showed as `ready_after_ms: null` for mediators that did come
back. Any fault within the minute now excuses it. [The audit](canary-audit.md) had one of its own.

A killed follower once took 4.8 s to be ready, where tenths of a second are usual. It said that it was waiting for "its disk
to keep up", and I had just copied a build folder to that disk.

## Thirty minutes of random faults

`bench --scale 0.1 --random-faults --seconds 1800`, each run on an eight-core machine of its own, and all but the first with
`--replicas 2`. No guarantee broke, and no trade was left undecided.

| commit | seed | faults | trades | committed | timed out | `CONTENDED` |
| --- | --- | --- | --- | --- | --- | --- |
| `9cc4477` | 154952173 | 347 | 721,066 | 507,355 | 33,154 | 165,681 |
| `20014e7` | 2790253679 | 456 | 721,271 | 495,096 | 26,445 | 186,411 |
| `ad1c9fb` | 3343667202 | 444 | 719,263 | 693,285 | 10,290 | 0 |
| `19c0db4` | 2760005043 | 446 | 720,465 | 687,954 | 18,156 | 0 |
