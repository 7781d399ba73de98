# How often to wake whom

"Batch by what is waiting, not by a timer" was our rule. It holds on a quiet machine. But a participant that wakes has cold caches,
and more than half of its time went on waking, reading and writing rather than on trades. From 4,000 to 18,000 trades a second, all
participants together went only from 10 cores to about 19. And batches grow by themselves only once the machine is full, which is when the few
threads that everybody waits for stop getting their share.

We saw that in the scheduler's own accounts. At the top of the swing the cash issuer's core ran for 79% of the time and *waited for a processor*
for 18%, while six cores were idle or in the kernel.

## At the peak

One run each of 12 s, with 2 million contracts, on an otherwise idle 32-core machine.

| sequencer's threads | least gap between entries | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 2 | 1 ms | 13.1 | 36.0 |
| 4 | none | 12.1 | 36.3 |
| **4** | **1 ms** | 10.7 | 30.4 |

Two more, with 2 ms and with neither change, ran beside a compiler and tell nothing. We kept four threads, and the millisecond only while another entry is
in flight, so that a quiet log waits for nothing (`6836e3b`). What is left of the p99 comes in spikes, in about half of the seconds. We suspect the disk,
which three logs, the archive and 150 backups share, and did not prove it.

## At 12,000 a second

| design | result |
| --- | --- |
| entries 10 ms apart | a tenth less CPU, and **worse** waits: a sender has at most 128 requests in an entry and 512 unread, so the busiest was turned away |
| entries 20 ms apart | collapsed, to a goodput of 5,083/s |
| a gap that grows with the flow, to 12 ms (`2463dc6`) | the cash issuer's core still ran or waited 97% of the time |
| lower priority for the crowd of small nodes (`b4ecd37`, removed in `9c6d8d0`) | see below |
| **entries up to 5 ms apart, and a reader with little to read rests up to 20 ms** (`6d2669c`) | p99 88 ms, against 203, 227 and 296 without the rest, and 203 with a rest of 32 ms |

The last row is 14 s with 3 million contracts, and the run with the rest was made once. It wins because it delays only those for whom a wake-up is
dear. The mediators and the busiest participants get every entry at once. The small nodes' core threads fell from 9.3 cores to 7.3. Below about 6,000
trades a second neither gap applies.

**Priorities were a wrong guess, twice.** Lowering the priority of all but the three busiest participants took a p99 of 5.6 s to 188 ms, and we believed it.
Then the same build gave 153 ms with no priorities at all: the earlier runs had shared the machine with a compiler. A later pair gave 217 ms without and 163 with.
So they may help. But a rule must say who is busy without reading the trace, and "hosts an issuer" leaves out the busiest bank. With only the cash issuers
spared, one run gave 346 ms. The committed rule was never run.

## What was still wrong

[Later](capacity.md) we found that the diagnosis below was only half right.

Ten minutes at 12,000/s did not hold: p99 was 11.3 s, with 84% of trades on time. At about `dfb9d9c` it had been infinite, with 81%. So most of what
these steps won in short runs was gone once the stores had aged. Ten minutes at 9,000/s held, at 148 ms.

There is little slack. On a machine whose host held its processors back for about 6% of the run, the same commit turned away a fifth of the trades at 12,000/s.
And beyond capacity [the doors](overload.md) keep trades from timing out, but not from being late: goodput was 8,128/s at 18,000/s, and 6,216/s at 24,000/s ([today's figures](runs-on-one-machine.md#overload) are better).
There the cash issuer's core is again the limit, at 52% running and 34% waiting, while refusals and the instructions of trades that will be refused
take the processors that it needs. The driver, on the same machine, is itself up to half a second late.
