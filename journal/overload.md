# Overload

Nothing was shed when the *readers* were the bottleneck. The log took whatever came, each request waited in a reader's line
until it timed out, and the reader was struck off and came back over and over. At a mean of 6,000 trades/s, goodput was 2,301/s.

## What was chosen (`e729812`)

The leader already knew what each reader has yet to read. It now gives a reader whose line is 0.3 s long a *pace*, one rate for
every sender, and the senders' doors keep to it. That is max-min fairness in one number, as in the Rate Control Protocol. Two
other designs lost by argument, and were not built.

| option | against it |
| --- | --- |
| the leader holds back what exceeds a window on a reader's line | a sender's requests keep their order, so one slow or lying reader would hold up all its other trades |
| the leader throws the excess away | the node may have told its client "pending", and a resend after a failover could still get in |

A *line* is measured as unread envelopes over the reader's speed, and not by the age of the oldest, which shows a burst too late.

## Figures from the model

`sequencer/src/tests/overload.rs` has the production cores, a reader that gets through 3,000 a second, and clients that retry when
told to, for 15 s. Twice that is offered for 20 s. Goodput is what was read within 0.5 s of being due, as a share of capacity.
Each rival is the chosen design with one part switched off, by a patch that was not kept. A refusal costs nothing in this model.

| | goodput: 20 senders, one sender | longest wait of what got in, ms | refusals per trade offered |
| --- | --- | --- | --- |
| no paces, retry after 100 ms: about as before | 0.08, 0.06 | 6,608, 7,071 | 6.2, 27 |
| no pace for a sender's own outbox | 1.00, 0.24 | 401, 1,958 | 1.5, 1.4 |
| retries count the same as new work | 0.75, 0.96 | 401, 527 | 1.5, 1.4 |
| always retry after 100 ms | 1.01, 1.01 | 400, 527 | 50, 50 |
| **`e729812`** | 1.00, 1.01 | 401, 527 | 1.5, 1.4 |
| **after the corrections below** | 1.00, 1.00 | 284, 321 | 1.5, 1.4 |

Long delays have a price. A burst of 1.7 s of work, on top of a third of capacity, was all read after 2.0 s with no paces (but
some of it waited 1.5 s in line, close to a timeout), 2.5 s with retries after 100 ms (32,000 refusals), and 3.3 s now (4,900).

## What the model hid

On real nodes the first version ended the timeouts, and **did nothing for goodput**. With 20 participants and the cash issuer's process
stopped and continued so that its busiest thread had 9% of a core, a mean of 1,000 trades/s gave a goodput of 268/s and 4,879
timeouts before, and 182/s and none after. A trace of the leader's judgements showed three mistakes.

- The estimate of a reader's speed rose fast and fell slowly. Real readers go in lumps, so it ran high, and a line that
  was taken for 250 ms was 400. It is now a plain average over time.
- Instructions were let past the pace, so as not to waste half of a blind trade, and came on top of it. They still pass, but use up its room.
- A pace that was not binding doubled without end, and then took long to bind again.

After that, with the unoptimised build at 7% of a core and a mean of 1,300/s, no trade timed out and goodput was 847/s. At the top of
the swing 1,900/s were offered and 940 to 1,020/s were on time. At a mean of 700/s, whose top is 1,050/s, the same node had only just begun
to shed. These are single runs, on a machine that others kept at a load of 36 to 100, and the builds differ, so they are no ratio.

**A machine that is short of processors as a whole was not shown to hold.** Three such runs of the first version, at a load over 100,
had a goodput of 11 to 249/s, against 12 and 22 before. In two of them the driver itself was late by 0.3 and 2.6 s.

## A flood that made a reader silent

The test of a flood of requests then failed once, on a busy machine, with `NODE_SILENT`. Pinned to one core beside five busy loops it failed
two times in three, and one in three before these changes. A flooder's whole allowance of 512 could arrive as one batch, and a reader reports
only between batches. Now one entry takes at most 128 requests of one sender. Five runs under the same load had no refusal. One of them was
cut off by a limit of 35 s, after its trades had committed.

## After a pause

The backlog now comes back through the same gates, behind new work, and its retries are drawn from the later half of their 3 s. With 45
participants at 1,200/s and the busiest trader paused for 10 s, it was gone 3.0 s after the waking. All 8,911 bystanders committed, with a p99 of 76 ms.

## Why `--hot 1` did not keep up

The limit of 512 unread envelopes was suspected. It is probably not the cause: in the model, one sender keeps a reader fully busy.
But the cash issuer's reading thread used 1,880 ms for 8,000 trades with `--hot 1`, against 1,360 ms at the usual 30%, set-up
included. That is about 4,300 trades/s on one thread, and the swing reaches 6,000.

## The busiest member was starved after all

At twice capacity the busiest member had under 1% of its trades on time. Most of that is what an equal share means: it offers 3,400 a second, and
the share is a few hundred. But it got *less* than smaller members, 25 a second against 100, and that is starvation. Single runs at 24,000/s:

| | goodput | on time a second: the busiest, the fifth, the ninth |
| --- | --- | --- |
| before | 9,481/s | 25, 66, 104 |
| refuse before opening or sealing (`556a5d2`), on the same machine | 9,976/s | 36, 87, 113 |
| the next step too (`31b52a0`), with [a wider log](capacity.md#the-logs-window), on another | 12,133/s | 227, 274, 194 |

We were sure that the cost of refusals was the cause, since that member's API thread was full. It was worth 5%. Counting at its door showed
the real one. Its parties are sides of everybody else's blind trades, and instructions went first, so they used up its whole share of the log: 1,040 of them
got in while 111 of its own trades did. At a member's own gate they now take their chances with new work. The last row does not tell this step from the wider log.

On a machine that was a quarter slower, every variant collapsed at 24,000/s, to 1,100 to 1,900 a second on time, though 13,000 to 15,000 committed. There the driver
itself was 1.2 to 1.7 s late, for want of a processor.

## What it does not do

A sender with 512 unread at one reader is still held as a whole. So a member that stalls for 0.3 s, or says so, delays the other trades
of a sender that gives it more than 1,700 a second. A plain trade or a coordination is still sealed before it is refused. Every member
learns which readers are overloaded, and their paces.

## The cost of a submission, and of an idle member

`79a5b2d` replaced the trees that each submission walked with vectors and hash tables, and hands a connection's requests to the core
together. In a profile of `rounds 12000 150 3` the samples in the replicas' cores, their containers and channels fell from 3,866 to 2,895. But
that is a tenth of all, and the whole of `rounds 6000 150 4` used 29.4 s before and 30.3 s after, over half of it in the kernel.
What the sequencer costs is writes and wake-ups.

`6dc429b` lets arriving batches be a link's clock, and a member with nothing unsettled gets a status every 150 ms. An idle participant, one of
50, went from 80 wake-ups and 9.0 ms of processor a second to 46 and 7.1 ms. A thousand members were not run.

## The rules of a pace

A pace stops single sides of trades, so it passes instructions with a settle-by time, and their attempts, while the reader has a level and its line is under 0.4 s.
A reader that is 0.2 s behind, and has room for only a few of one sender's envelopes, because they are large or have shrunk that sender's window, is given a pace for that sender alone.
If a sender's new work must wait for such a reader or a silent one, or for 0.1 s for any other, its node takes back what the leader has queued, and keeps that reader's share until the reader has room. Its other trades pass ([journal](bugs/370-a-burst-holds-up-other-trades.md)).
A reader that reports without having moved is waiting for its stream, and gets 0.25 s to catch up before it can be given a pace.
A node answers `OVERLOADED` too when its own requests are waiting 0.25 s for the leader. A pause of the log does not count while fewer than 128 requests are waiting in all, other than for a quota.
A node whose API thread has hardly rested for half a second tells the leader, as does one that turns work away. Only then does the wait of its calls count towards its own level, and not just towards the ledger's.

Within a pace, the attempts at instructions that have been taken go first, oldest first. Then comes a coordination whose sides are all in the log, then new work, and last whatever was turned away
before, which is late already. An instruction that is to fail at once is held to a reader's pace only once its line is 0.4 s long, and to its own node's like any new work.
One with a settle-by time is [new work at every node that it will need](../docs/integrate/instructions.md#overload). A reader that empties its line faster than work was coming, or much faster than it had been reading, had only stalled, and
loses its pace at once.
