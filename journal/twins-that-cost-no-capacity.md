# Twins that cost no capacity

**Decision:** the leader makes the quicker of a member's replicas its *primary*, and only that one sends attempts, releases and allegements. The other is a *standby*, which sends what is 400 ms overdue.
The queues of a replica that is well behind its twin raise no level. Both replicas still vote and take calls. No stored form changed.

## The problem, and how we knew

[On separate machines](three-sites-on-machines.md#ten-minutes), 21% of 6,000 trades a second were refused, although one of the counterparty's twins never lagged by more than 0.1 s. Reading the code gave a loop.

1. The leader judged a member's stream by its furthest replica, but took the member's own waits from whichever had reported last. So the slow twin's scheduler and API raised the member's level.
2. Every refusal for overload moved the client to the other replica, with all of its calls, and was tried there too. So a level kept sending work to the slow twin. In a run on one machine, each twin refused about as many calls, 30,456 and 33,345.
3. Both twins sent every attempt. The leader charges a sender's windows before it looks at the tag, so the copies used those up too.
4. Each twin gave turns by itself, from batches that ended at other offsets. So they offered the same funds to different deliveries, and one attempt aborted as `POSTPONED`.

## The options

| option | verdict |
| --- | --- |
| Share the attempts by a hash of the trade (argued). | Attempts are about 24 of a node's 380 µs a trade, and none of that is on the thread that fills first. A waitlist's turns must come from one place, and a delivery may need several accounts. |
| The twins elect one through the log (argued). | It needs heartbeats in the log, and a twin that lags reads them late. The leader already hears from both, many times a second. |
| The first replica is always the primary (argued). | It may be the slow one. |
| A standby runs no scheduler (argued). | It would have to rescan its store at a takeover. Its API would also not know [which funds are earmarked](bugs/1440-small-deliveries-starved-a-large-one.md). |
| **The leader chooses, and a standby takes its looks late** (built). | This is a hedged request. A role is only advice, and tags still let one copy in, so no promise rests on it. |

## The rules

| who | rule |
| --- | --- |
| the leader | A standby takes over when the primary's smoothed lag exceeds its own by a quarter and 15 ms. A primary that is silent for longer than two of the standby's gaps between reports has that time added. One whose connection closes is replaced at once. |
| | A replica that lags by 50 ms more than the primary is behind, and what it says of its queues is dropped. |
| | A sender may be 512 envelopes ahead of the others at a reader, *besides what is on its way*. That limit had held a default quota to 6,000 trades a second across sites. From a standing start the window takes about 2 s to open. |
| a standby | It keeps every appointment and gives every turn, so at a takeover it sends all that is open with its next batch. Somebody who has the member's certificate and poses as the quicker twin can delay each step by 400 ms, and no more. |
| any scheduler | A turn whose attempt has gone out keeps its funds for up to 3 s. They used to be offered again after 250 ms, which near capacity made 1% of attempts abort even without a twin. |
| the Rust client | A refusal by a level is final. Another overload is tried at the twin, but moves no other call. Two probes in a row that take 50 ms more than twice the twin's move it, and its streams follow at once. |

In simulated time, a standby has taken over within 80 ms of its primary's freezing at 5,000 envelopes a second, and within 400 ms when the member is idle.

## On a quiet machine of 32 cores

All runs had `--participants 12 --contracts 200000 --counterparty --counterparty-cash --settle-within-ms 3000`, new seeds, and no link-time optimisation. Every guarantee held. 2% of the trades cannot be paid for.

The first table has three runs of each build, timed alternately, with `--sites 3 --replicas 2 --rate 6000 --seconds 14`. Each of the counterparty's twins in turn ran for only 15 ms of every 100, for 3 s.
The earlier build is `4fedc327` with the fix of the leader's intake. The later is `9c87a5af`, which also has a new controller of levels, cheaper lookups in the store, and a driver that may keep 24,000 calls open to twins.
**So this is the gain of all those together.**

| | before | after |
| --- | --- | --- |
| goodput | 3,943 to 5,306 | 5,855 to 5,879 |
| refused as overloaded | 1.7 to 11.9% | none |
| median, and that of deliveries, ms | 258 to 529, and 410 to 676 | 128 to 131, and 203 to 208 |
| p99, and that of deliveries, ms | infinite | 213 to 378, and 311 to 558 |
| attempts that were postponed | 391 to 707 | 0 to 135 |
| MB that the two twins sent | 363 to 399 | 253 to 255 |

By itself, each rule of the leader has only its test in `sequencer/src/tests/twins.rs`, which fails without it. Without roles, a twin that lags by a second has its member's trades refused.
Without the larger window, one sender cannot give a reader 60 ms away 15,000 envelopes a second.

**A twin that begins to limp still costs time.** The p99 of the worst second was 300 to 640 ms, against 110 to 170 in the calm. The calls that it has already been given stay with it.
Sending those again was left out: most are only waiting for their outcomes, and thousands of them would land on the twin that must now do everything.

With one site and no twin, three runs at `--rate 12000 --seconds 8` refused nothing. The p99 was 108 to 126 ms, that of deliveries 172 to 198, and 7 attempts in 96,000 were postponed.

## What limits it now

In full batches the deciding thread takes 8.9 to 9.7 µs to apply an envelope, and 1.4 to 1.8 to schedule. It adopts 98% of the helpers' work. A trade has four envelopes, so the thread is full at about 22,000 trades a second
on that machine, which is a mean of 14,500 with the swing. The slower virtual machines reached 14,500 at the top. **The target of 20,000 needs 30,000 at the top, and is missed.** The roofline is about 5 µs a trade, against 45.
The thread's profile is flat: committing is a sixth, and adopting an eighth.

Each of these was run once, beside a run without it. The figures are µs for an envelope in full batches.

| variant | the deciding thread, without and with it | verdict |
| --- | --- | --- |
| Nine helpers in place of six, and one for each 16 envelopes. | 10.4 and 11.3 | It was dropped. |
| Nine helpers, and batches of up to 1,536. | 11.3 and 11.5, with a p99 of 144 ms for 126 | It was dropped. |
| Four times as many looks may be with helpers (`2061a11e`), and layers are merged during a flush (`c68d40b5`). | 11.7 and 11.4, which is within the noise | Both were kept, the second for slow disks. |

With each large flush slowed to 0.9 s on a busy machine, 75 to 107 layers had piled up in front of every lookup, and now 11 to 13 do. Helpers took 103 to 109 µs a trade, and now 69 to 95.

A trade that the counterparty refuses after the other side was admitted is dear, since no helper does timers. Under overload they took a fifth of the deciding thread.
One of them now reads fewer rows, which was not timed. Speculating on timers, and opening the next batch while this one is applied, are the next things to try.

## Wrong guesses

- **That the core loses much to conflicts.** On a starved machine it adopted only half to four fifths of its envelopes. That was the helpers' wait for a processor.
- **That the default quota's bytes stopped a sender.** 8 MiB a second happens to give a similar rate, but its burst lasts for many minutes. It was the window.
