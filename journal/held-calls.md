# Held calls

**Decided on 4 January 2027.** After a stall of a second, a trade that had been told `OVERLOADED` or `NODE_SILENT` waited up to 1.5 s more, although the way was clear.
On separate machines that made a p99 of 1,657 ms ([machines that limp](machines-that-limp.md)).

## Two causes

We expected one, the time to retry: a gate guessed 1.5 s for any burst. Giving shorter times, and having the node wait them out, gained little (`f8bfae0` below).
A trace of the leader's judgements showed the other. **The way was not clear.** A reader that has stalled looks overloaded, so it is given a pace, of about ten a second for each sender.
That pace could only double at each report, and took a second to grow out of the stall while the reader stood idle.

| option | status | |
| --- | --- | --- |
| Shorter times to retry, told to the client | argued | Each retry is a call, and for a plain trade a sealing. A client that does not retry gains nothing |
| A stream on which the node tells its clients that the door has opened | argued | Stock gRPC clients would not listen to it, and all who did would come back together |
| A queue of held calls at each gate, woken in order | argued | It must still release them at a bounded rate, so the last goes no sooner. It needs wakers in the shell and in the simulator |
| **The time follows the trouble's age, and the node waits out a short one itself** | built at `f8bfae0` | It needs no state beyond the age. The backlog and the time both grow with the age, so the backlog always returns at about three times its rate |
| **A reader that empties its line faster than work was coming, or three times as fast as it had been reading, loses its pace** | built at `6e4e267` | Under a real overload it never reads that fast |

## Figures

`cargo test --workspace --lib tests::overload -- --nocapture` has the production cores, and a reader that can do 3,000 a second and is given 1,000. It is frozen, or
slowed to 200 a second, for a while. The table gives how long after that the last trade of the stall got in, in ms, and how many errors clients were given.


| stall | before, at `25e018a` | calls held, `f8bfae0` | now | now, worst of 48 phases | errors, before and now |
| --- | --- | --- | --- | --- | --- |
| frozen for 0.8 s | 1,229 | 1,172 | 446 | 508 | 1,924, 0 |
| slow for 0.8 s | 1,884 | 1,196 | 568 | 637 | 800, 0 |
| frozen for 1.3 s | 1,551 | 1,333 | 667 | 711 | 3,198, 0 |
| slow for 1.3 s | 2,232 | 1,745 | 706 | 763 | 1,963, 2 |
| frozen for 2 s | 2,021 | 1,436 | 923 | 1,043 | 5,043, 1,482 |
| slow for 2 s | 2,136 | 1,816 | 878 | 993 | 4,635, 1,275 |

The phases were made by letting the world run 0 to 329 ms longer before the market opens. What is left includes the time that the reader needs for what was sequenced before
the door shut. In no phase did a tenth of a second let in more than 579 trades, against 100 in calm.
At twice capacity goodput is still 1.00, and a trade is refused 1.42 times where it was 1.49. With the node's own tries it is stopped 1.66 times. The longest wait of what
got in rose, from 283 to 335 ms, and with a single sender from 319 to 502. The backlog of a 10 s pause is gone as soon as before, and costs 21,657 refusals where it cost 17,758.

## What went wrong on the way

- With shorter times, a slow reader began to hold up trades that did not need it, and the test of that failed. The cause was older. A pace was given up after a second in which the line
  had been under 96 envelopes, but at 300 a second the pace itself keeps it that short. Each release let the whole backlog in. A pace is now kept while the wait is at its aim.
- **We tuned it on one phase of the model's clock.** An unrelated change shifted the phase, and 708 trades then came in within a tenth of a second. A stall shows first as an overload and then as a silence,
  or the other way round, and the age began again at each change, so the whole backlog was told to try again at once. The age now carries over. Trying 48 phases then showed that a short line
  gives a reader no chance to show its speed, which left nine of them waiting over 1.3 s. That is why reading much faster than before counts too.
- Holding hides `NODE_SILENT` from a test that looks for it, which is why [starved machines](starved-machines.md) rejected it. So a node counts every stop at its door,
  the tests of floods require that count not to rise, and the simulator treats a held call as it does a refused one.

## The times to retry

The time to retry after `NODE_SILENT` or `OVERLOADED` is at most two fifths of how long the trouble has lasted, so what has piled up comes back
about three times as fast as it first came, and no faster. It is at most 3 s for a silence. If an overload lasts more than 4 s it grows faster, up to 16 s.

While that time is 0.6 s or less, the node waits it out by itself and tries again, for up to 1.5 s in all.
