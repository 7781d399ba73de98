# A stall is no overload

> The rule on stalls of the log has been [replaced](a-backlog-drains-in-order.md).

**A level's controller now knows how fast its bottleneck has lately gone. A queue that forms well below that speed gets time to drain, and a level that stands well below it falls at once.**

## The problem

After a hiccup of a second, [over half of a counterparty's trades were refused for 6 s](three-sites-on-machines.md). A sudden overload took 4 s to control. Goodput at 32,000 a second [had halved](format-5-against-format-4.md).
The last was mostly [a bug in the sequencer](bugs/1430-the-intake-thread-slept-on-unread-sockets.md), which may have caused some of those hiccups too.

The old rule excused a stall only in a member's stream, and only for 0.4 s after it. The queue that the stall had left then raised the level, and every refused trade stayed out until that was gone.

## The options

| option | verdict |
| --- | --- |
| Drop a level as soon as its queue has gone | Argued. Under a lasting overload that lets the whole flood in again |
| Hold every call that a level stops until its deadline | Argued. Held calls take their clients' places, and admitted ones then wait behind them |
| Set the level from the ratio of offered to served work | Argued. The leader counts envelopes and the nodes count calls, and a queue in front of the leader shows in neither |
| **Keep the best recent speed, and compare** | Chosen. It replaces the rule on stalled readers, and serves the ledger as well as a member |

A bottleneck has stalled if its delay reaches 180 ms while it runs at under 30% of its best speed of the last few seconds, or if the log stands still. No level then begins for five times that delay, and for at most 5 s.
Paces still protect the reader meanwhile, and nodes hold the calls that those stop.

Four smaller changes came from the levels' own metrics.

- When a level fell to nothing, its whole backlog was told to retry within a second. A refused trade now keeps the spacing of the highest level that it has met.
- A trade that a brief level had refused then waited for spare room, which a burst that can wait never leaves. That cost it 8 s. It now needs room only after an overload that has lasted.
- A high level refuses its calls from the start, and does not hold them.
- The ledger's own delay pauses work that can wait, and retries with it.

## In the model

`sequencer/src/tests/levels.rs` has the production cores. A counterparty runs at 60% of its capacity, and trades have 3 s.

| for one second | refusals and the longest wait, before | after |
| --- | --- | --- |
| the counterparty all but stops | 19,976 and 4.1 s | 0 and 1.6 s |
| it is frozen | 13 and 2.0 s | 0 and 1.6 s |
| the log stands still | 0 and 1.9 s | 0 and 1.9 s |

**We aimed to control a sudden overload within a second, and missed.** Goodput is back at capacity after 2 s at twice the load, and after 3 s at four times, where it took 2.5 and 3.5 s. The new test asserts what was reached, and not that aim.
Over a second's work is in the log before a level can act, and the calls that paces have held come in behind it. Trusting the length of a line sooner gained nothing.
Faster probing ends a level sooner, but the sides of a trade then disagree more often: for 12 trades in 100 with a linear ramp, against 7.

The busiest bank still gets 0.67 of the mean share in the model, since there it has no more of a processor than any other, and so has a level of its own.

## On real nodes

These are single runs of `bench --rate 32000 --seconds 20 --contracts 2000000`, in a `quick` build on a quiet machine of 32 cores. All have one seed, whose load swings between 16,000 and 47,000 a second. The machine commits about 27,000 at most.
Runs that should be alike differ by a third, so small differences mean nothing.

| build | goodput | committed | on time for the busiest member, and for the 50th |
| --- | --- | --- | --- |
| before, while the host held its processors back | 1,552 | 13,549 | 1% and 7% |
| the new controller alone | 3,038 | 17,196 | 5% and 11% |
| with refusals in place of holds, the ledger's pause, and a larger window for each client's stream | 17,451 | 21,545 | 39% and 63% |
| that, without the decider's thread | 12,566 | 20,612 | 24% and 44% |
| that, with batches eight times as large | 11,291 | 20,955 | 19% and 46% |
| that, without the intake thread's sleep | 18,797 | 22,816 | 47% and 63% |
| that, without the sleep and the decider, and with gaps twice as long | 21,642 | 25,076 | 61% and 71% |

Of the longer gaps we kept only those that follow the ledger's delay. The others follow the flow, and would slow a busy ledger that has processors to spare.
**The final code was not timed on that machine.** Nor were its last constants, which came after a counterparty's level had overshot to 95% across three sites. They were tried only in the model and in the runs below.

### The scripts, on a busy machine

Compilers shared their cores, at a load average of about 100. Script 990 gives four cores to the nodes and four to the driver.

| script and build | result |
| --- | --- |
| 990, a trial of the new controller | It held. Capacity was 3,229, and goodput at twice that 2,617 |
| 990, the final code | **It broke.** Capacity was 4,367, and at twice that 1,800 a second committed, 358 of them in time. At four times, goodput was 1 |
| twice that capacity again, for 14 s, to read the levels | Goodput was 3,600 from the sixth second on, and the lead stayed put |
| 991, the trial | It broke. Of 7,415 other trades, 6,963 were on time, and 90 never committed |
| 991, with the intake thread mended | It broke. 7,009 were on time, and all committed |
| 991, once the driver began a burst a few sends at a time | It held. 7,410 were on time, and all committed |

**We did not establish why 990 broke.** Other work may have taken its cores after capacity had been measured. At four times, the driver's 200,000 open sends would also fill. Neither was observed.

### Bursts

These ran on the quiet machine with `--contracts 2000000`, before the intake thread was mended, and with longer gaps than were kept. **None met its 20 s.**

| options | the last was final after | other trades |
| --- | --- | --- |
| `--seconds 21 --burst 2000:200000/s:1000 --blind 1 --settle-within-ms 40000` | 29.8 s | They had the same deadline, and waited with it |
| `--seconds 21 --burst 2000:200000`, with only the burst edited to be instructed and have 60 s | 28.1 s | The p99 was over 300 ms, and the busiest bank's level refused some |
| `--seconds 66 --due 45000:200000` | 25.9 s | The p99 was 220 ms |
