# An API on several threads

The busiest bank's one API thread took 59 µs an instructed trade, against a roofline of 3. A central counterparty is a side of every trade, so that held it to about 15,000 a second.

**Decision.** A busy node runs its calls and streams on a pool of up to four threads (`a6086764`), and its main thread keeps only the connections. A quiet node starts no pool.

## Where the time went

This is a profile of a counterparty's API thread before the changes, at 2,000 trades a second.

| | % |
| --- | --- |
| HTTP/2, TLS and their system calls | 27 |
| Making and encrypting notices | 14 |
| Reading the store, mostly for ids that are absent | 11 |
| Going to sleep | 6 |
| A task, a timer and a listener for each call | about 7 |
| Decoding calls, and reading updates back | 7 |

**We had guessed that the task, the timer and the listener were the cost,** and planned one table of pending calls in their place. It was not built. It could save that 7% at most, and
calls that are polled by their stream stand still while its client does not read. One that held the turn at the shared read barrier would then hold up every other caller.
A call with a list of calls was not added either, since gRPC already packs all messages that are ready into one frame.

## The changes

| change | what it gains by itself |
| --- | --- |
| The pool (`a6086764`) | The counterparty's main thread takes 17 µs a trade when offered 10,000 a second, and 9 at 18,000. The workers take 69 to 127 between them, so the work is spread and is no less. |
| Updates are encoded straight from the ledger's type, and decoded straight to it (`2132cf9b`) | The generated code took 19% of the driver and 6% of participants on the usual mix. Decoding now takes about 6% of the driver, on the counterparty's workload. No pair was timed. |
| All of a turn's frames go in one write (`a20c56cd`) | It saves one write for each answer that has an update. It was not timed alone. |
| A held call keeps what it has assembled (`ee269eda`) | Assembling again took 27% of an overloaded bank's thread. It was not timed afterwards. |
| Calls say when they were made (`8545d091`), and the client refuses most retries itself while its node sheds (`7069b2e8`) | Retries were three in five of all calls under overload. It was not timed. |
| Calls gather while answers are slow anyway (`96d2f34e`) | See below. It is not proved. |

The stream of all parties, the pool, the single write and [two changes to a quiet node's threads](waking-with-cold-caches.md) were timed together, alternately with `6f6c1d7e`, on a quiet machine of 32 cores.
The command was `bench --seconds 12 --contracts 1000000`, in the profile `quick`, with three seeds.

| | before | after |
| --- | --- | --- |
| CPU a trade, ms | 2.85, 2.87, 2.96 | 2.62, 2.57, 2.77 |
| p99, ms | 42, 34, 34 | 28, 31, 32 |
| the driver's CPU a trade, µs | 389, 403, 421 | 380, 368, 393 |

One run at 16,000 a second, with huge pages, had a p99 of 213 ms at 1.11 ms a trade, and 213 µs more in the driver. **The driver's roofline is 20 µs, and it has hardly moved.**

## Letting calls gather

At 16,000 a second, ordinary participants woke 1.74 times a trade, and batches of the log explain about 0.5 of that. We tried two ways to merge the calls' wake-ups, at 20,000 a second.
**The machine's host withheld its processors during these runs,** for 160 to 1,600 seconds of each group, so every run was overloaded and the waits mean nothing.

| ordinary nodes' wake-ups a trade, and goodput | first seed | second | third |
| --- | --- | --- | --- |
| Each call leaves at once | 1.44; 6,903 | 0.91; 4,242 | 0.72; 1,551 |
| The client rests for a fifth of an answer's time | 1.09; 14,444 | 0.59; 1 | 0.92; 448 |
| The node also sleeps on the log's socket alone, for up to 12 ms | 0.70; 15,482 | | 0.65; 5,275 |

The first seed was the least disturbed. We kept the client's rest on its evidence, and it should be timed again. The node's nap was a trial of fifteen lines in the runtime's hook for parking, and was not
committed. It looks the better of the two, but needs a rule for when to nap.

## What limits a counterparty now

In the same runs its core's thread ran for 75 to 84% of the time, its API's main thread for 17%, and its four workers for 124% of one core. Waits were seconds long at 10,000 a second.
**So neither 10,000 through a counterparty nor 25,000 of the usual mix has been shown.**
