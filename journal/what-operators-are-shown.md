# What operators are shown

**Cores hand out plain numbers, shells count them, and batches are the clock. One code names a fault in `status`, in an alert and in the runbook.**

## The problem

A node said whether it was ready, and little else. With both mediators down, every participant called itself ready and gave
no warning. An object store that hung, rather than failed, raised nothing until a call had run out of retries. And whatever we added had to cost the
busiest participant's core thread next to nothing, and wake none of a thousand idle nodes.

## Where to count

These were weighed on paper. Only the last was built (`072904d`).

| option | why not |
| --- | --- |
| Cores hold Prometheus counters | The simulator runs many cores in one process, and a core cannot tell the operator's count from a replay |
| A task that samples each node every second | A timer in every process, and a lock on what belongs to the core's thread |
| **A batch's effects list its outcomes, and a member takes its vitals on a batch, every 250 ms of sequencer time** | Chosen. A member that gets no batches keeps old vitals, so rules believe only nodes that are ready, and watch for an offset that stands still |

In a loop of its own, best of nine on a busy machine, counting a commit took 32 ns with the list's allocation, against about 130,000 ns
that the busiest participant spends on a trade. A count under a label took 58 ns. We did not compare whole runs, whose noise is far larger.
The same loop showed that three series for each of 1,000 members take 193 µs, on the mediator's only thread. We had it doing that four
times a second, and made it once (`3f34517`).

Only mediators name the silent members. Every member is told who they are, but 150 nodes that each list 150 would say nothing more.

## Is a participant ready without a mediator?

We kept it ready, with an alarm. Readiness steers clients to a twin, which could do no better, and reads still work.

## What a stranger may read

The health port has no token, so it names members and fixed codes, and nothing else. That is why `BOOKS_DIFFER` does not name its
instrument there. The counts of aborts by code are more than the sequencer sees, and the manual says to keep the port on the operators' network.

Logs stay `key=value` text unless JSON is asked for. People read them first, and the fault tests do too.

## What we got wrong

- `member_silent` did not exist for a mediator's first two seconds, before the leader's first roll call. The test that every metric in a rule is
  really exported found it.
- `status` showed a lag of 0 for a node that had lost the sequencer, and the first `NO_MEDIATOR` rule would have believed such a node for ever.
- The first test of a lost majority read `status` 50 ms after the kill, when the last replica had yet to notice. It now waits for that replica's finding.
- Under a real Prometheus, one timeout on a quiet ledger set `TRADES_SLOW` pending at four nodes. Its window and its delay were both five
  minutes, so it could just have fired. The delay is now longer than the window.

In that run a paused participant raised `MEMBER_SILENT`, `VOTES_MISSED` and `NODE_DOWN`, and two paused mediators `NO_MEDIATOR`. The other rules
have met only `promtool`'s made-up series, and their thresholds are guesses.
