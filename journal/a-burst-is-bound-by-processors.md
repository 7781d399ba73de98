# A burst no longer waits, and is now bound by processors

**Decision:** a dated turn leaves the window once its release is logged, and dated instructions are alleged ahead of their date (`177b3fe7`). A coordinator that is the last side sends its
attempt with no release (`21e0114a`). Windows that grow by what each node has left (`cfcfb427`) were taken out again.
**The aim of 8 s for 200,000 trades is missed by far.** On one machine of 32 cores they took 23.1 s, against 26.5 before. The others' p99 was 220 ms, against 329.

## The problem, and how we knew

[A dated turn kept its place](trades-that-fall-due-together.md) until its outcome, or for 250 ms. Sides take their turns in different orders, so at first nearly all timed out.
Counters in a trial build showed it. These are 40,000 trades among 24 participants on 8 cores, of which the driver and the sequencers take about 1.7.

| second after the date | before: releases, participants' cores | freed at the release |
| --- | --- | --- |
| the first | 2,259, 1.1 | 27,420, 6.0 |
| the second | 9,968, 2.8 | 19,206, 6.5 |
| the third | 25,867, 5.9 | 14,454, 6.4 |

From the third second on, the old window filled the processors too. So the waiting was worth about two seconds.
Allegements were a second cause. Any pause at any reader held them for 20 s, so those of the last 20 s before the date were sent into the drain.

## What each change gained

Each cell is one run of `bench --participants 40 --contracts 50000 --rate 250 --due 15000:24000 --seconds 24` on 8 cores: when the last trade was final, and the others' p99 in ms.
One `quick` binary had a switch for each change, and each row adds one. **Compilers and tests ran on the same machine, and its speed changed by more than most of these gains.**
The first two changes together won with four seeds of five. The later steps are lost in the noise.

| | seed 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| before | 7.0 s, 306 | 8.3 s, 238 | 5.9 s, 196 | 14.0 s, 336 | 11.8 s, 257 |
| freed at the release | not run | 6.4 s, 272 | 9.6 s, 261 | 8.9 s, 235 | over 12 s, 360 |
| alleged ahead | 4.2 s, 278 | 4.7 s, 236 | 9.0 s, 259 | 9.4 s, 231 | 9.9 s, 226 |
| **no release to itself** | 4.0 s, 232 | 6.9 s, 224 | 8.7 s, 223 | 10.2 s, 234 | 9.5 s, 199 |
| shares by what is left (taken out) | 4.6 s, 229 | 6.1 s, 243 | 8.2 s, 241 | 10.3 s, 258 | 9.5 s, 216 |
| and turns on a beat of 64 ms (not kept) | 5.2 s, 227 | 6.2 s, 232 | 9.0 s, 227 | not run | not run |

To save a minute, these runs closed the books 12 s after the date. The two whose drains outlasted that were reported as broken, and in the one of seed 5 only 16,495 had committed. Why it was so slow was not traced. The rest broke no guarantee.

## At full size

`bench --sequencers 4 --contracts 2000000 --rate 1000 --due 60000:200000 --seconds 75 --seed 5`, in a `quick` build on two quiet machines of 32 cores. Each row is one run, and all 200,000 committed in each.

| machine | | half are final | the last | others' p99 |
| --- | --- | --- | --- | --- |
| first | freed, and alleged ahead | 16.4 s | 28.3 s | 252 ms |
| | **and no release to itself** | 15.1 s | 27.2 s | 243 ms |
| | and a longer delay allowed to nodes with more left | 14.0 s | 27.7 s | 252 ms |
| | or shares by what is left | 12.2 s | 22.0 s | 236 ms |
| second | before | 14.8 s | 26.5 s | 329 ms |
| | shares by what is left | 11.2 s | 20.6 s | 291 ms |
| | **as kept** | 13.0 s | **23.1 s** | **220 ms** |
| | shares by what is left | 12.8 s | 23.3 s | 282 ms |

The first machine's host took 35 to 43 s of processor time from its second and third runs, and at most 10 from any other. So that machine made the shares look better than they are, and they were landed on its evidence.
On the second they gained 0 to 2.5 s and broke the others' 250 ms, so they went.

The first machine's runs closed the books before their drains had ended, and the checker listed violations, which were not read. The second's closed after them, and had none. No run searched the disks for canaries.

## Where the time goes now

The participants use 18 to 20 cores from the first second to the last. Four sequencers, the mediators and the driver share the rest, and were not sampled. A release comes back in 35 ms and an attempt in 50, against 5 and 4 when it is idle.

- **A trade costs the participants about 2 ms in the drain,** against 1.5 among 24 participants. At 1.5 ms and 20 cores, the limit on this machine is 15 s. For 8 s, a trade would have to cost 0.8 ms.
- **Small batches are dear.** At a delay of 45 ms, 6,500 trades a second took 18 cores. At 90 ms, 10,000 took 20. So the rate follows the delay that the other trades are made to bear, and their p99 is at its limit already.
- The profile is flat. Of all samples among 24 participants, the core's steps have 23%, helpers' drafts 6, looks and turns 10, and flushes 6, of which rewind pages are 4. Half of the stacks could not be unwound to their roots, so these are lower bounds.

## Wrong guesses, and what lost

- **"The nodes mostly wait."** Of the old 26.5 s, the participants used under 16 cores only in the first two and the last four, when the busiest finished alone.
- **That the busiest node finishing alone costs much.** Putting it first only moved the slow tail to the others, since the machine is full either way.
- **A beat.** Freed places came back only at common multiples of 64 or 100 ms of the log's time, so that releases, attempts and votes would travel in clumps. It was slower in all three runs at 64 ms, and took 6.4 s with seed 1 at 100. [A patch](a-burst-is-bound-by-processors.patch) on top of `cfcfb427` has it, with the switches and counters.

## What it costs

In the small runs, the others' median wait during a drain rose from about 75 ms to 105, since the processors are full from the start.
A promise of funds still lapses after 250 ms without an attempt. If the other sides are later than that and funds are short, more releases are now out sooner, and the contenders' order decides among them.

## What is left (argued)

Releasing ahead of the date would take about a quarter of the work out of the drain. It needs releases to be taken back when funds fall, or it weakens the order within a rank. The rest is the cost of a trade and of a batch, at every node.
On separate machines the busiest node would be the limit, and that was not measured.
