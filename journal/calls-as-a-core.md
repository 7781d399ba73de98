# Waiting calls as a core

**Decided on 4 January 2027, and in force.** The loop that takes a client's call to its answer was in the participant's shell. It decided when to
send, when to answer, and whether an error may say that nothing went out. The simulator had three partial copies of it, for trades, for instructions
and for mandates, and the stage had a fourth. So 120,000 seeds said nothing about the real loop, and [a breach in it](a-send-that-went-out.md) was found
only from outside.

| option | status | |
| --- | --- | --- |
| Run the shell's `async` code in the simulator, on a seeded executor | argued | It needs tokio's clock and channels replaced, and no other core is built that way |
| A machine that returns actions, such as "admit this" and "send this", and is told each result | argued | One step would become four calls, and each driver would repeat their order, which is the copy that we wanted rid of |
| **A state machine that is polled, with the node as a trait of four methods** | built at `4c73e77` | The shell, the simulator and the stage each supply those four, and no decision |

Each kind of call is a `Command`. `PendingCommand` adds what all of them share: giving up on an offset that stands still, how soon to look again,
and turning `NOT_READY` into `UNAVAILABLE` once something has gone out. A change of mandates had lacked the first of these, and could wait for ever.

## What the simulator could not see

Moving the code was not enough. Three things in the simulator would still have hidden that breach.

- A node that had to restore dropped its calls, as if it had crashed. A real process keeps them. They now outlive a restore.
- Back offices and changes of mandates went round admission control, and never waited for an answer.
- Nothing held an error to its word. The simulator now notes each send itself, and fails a run in which a call is told `NOT_READY`,
  `OVERLOADED` or `NODE_SILENT` while its send can still be sequenced.

With the rule for `UNAVAILABLE` taken out of `4c73e77`, `harbourline simulate --seeds 8000` fails on five seeds, of which the first is 1471. We had
expected the 667 seeds that every change must pass to catch it, and they do not: it takes a pause that outlasts the log's retention, with a send in flight.
So the test on real processes stays.
