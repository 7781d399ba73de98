# Fault tests that went slack

A review found tests that still passed, but proved less than when they were written. Two changes to the system had done
most of it: readers now remember the key for each encapsulation, and trades that need a silent node are turned away.
All figures are from test builds on a shared 32-core machine, with load averages from 10 to 77.

## The flood

It sent the same bytes each time, so it cost a reader one key exchange in all. And `settle` retries `NODE_SILENT`, so a
flood that silenced honest nodes would have passed. It now has a new encapsulation in every part, is counted by a reader
with the mediator's certificate (about a million votes in five seconds), and honest trades are sent once.

| Tried | Result |
| --- | --- |
| Never `NODE_SILENT`, on all cores | 4 of 5 runs passed. In the fifth, beside nine more flooded clusters, a participant went unheard for 400 ms |
| The same, two clusters on 2 shared cores | The flood of votes failed 6 of 7 runs, that of starts 2 of 7 |
| The same, one cluster on 2 cores | The flood of votes passed 4 of 4 |
| Counting votes against the 512 unread, on 2 cores | Still failed. My first guess, that votes alone were to blame, was wrong |
| A bound on the requests that overtake a trade | At most 1,024 on all cores. On 2, at most 1,536, in a trade of 3.2 s |

So silence is partly a matter of speed. The bound on overtaking is counted in envelopes, and so is not. With the limit on
unread envelopes switched off, all three floods fail.

For a while the test retried `NODE_SILENT` on fewer than 8 cores. A second review called that what it was, a limit changed
after a failure, and it was taken out. Instead the system was changed: nothing had bounded a flood of votes, which on 2 cores
put the mediator up to 2.4 s behind, and votes now have an allowance of their own (`19c0db4`). The floods also take turns on a
small machine. In eight runs of the three floods, each on 2 cores of a busy machine, no flood of votes silenced a node.

**One of those 24 floods, of requests, still did.** A participant reports its progress from the thread that also works through
its batches, so a starved one can go unheard for the 400 ms that the roll call allows. That costs a retry and no wrong answer.
It is not mended, and the test is left strict, so it can fail on a small or overloaded machine.

A bound on the *votes* that overtake a trade was tried in the same runs, and was wrong: 16,000 to 36,000 did. The allowance
bounds what the mediator has not read, and it reads many windows of votes while a participant reads one of requests. So only
the sequencer's unit tests check that allowance.

## One lost disk after another

The second wipe begins when the first is repaired, so no burst of load can be aimed at it. A long pause once kept trades
open until then. Now it holds them only until its node is found silent, and the calls stuck at that node still counted
as in flight. Denser load would make an open trade likely, but not certain, and the outcome of a committed trade does not
say when it was sequenced. That of a timed-out trade does. So three extra nodes are paused in turn, 1.5 s apart, each holds
a few trades for the 2 s timeout, and the test demands one that spans the start of the wipe.

Two smaller slacks remain. The driver gives a node that stands still another minute if any fault ended during its wait
(`d1421c0`). And "trades in flight" at a fault counts clients' calls, so with a late driver none of them need have reached a node.
