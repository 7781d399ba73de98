# The ISO 20022 gateway

**The problem.** A bank's settlement system speaks ISO 20022, so each member had to write an adapter. One that was tried confirmed a trade that had moved nothing.
[The manual](../docs/integrate/iso20022.md) says what was built.

## The choices

| question | option | verdict |
| --- | --- | --- |
| what it keeps | Only its offset, as first designed (argued). | The ledger keeps no trade date or transaction type, so a repo would be confirmed as a trade. Nothing would tie a final sese.027 to its request, and a replayed release could undo a later hold. |
| | An embedded database, redb, with a queue in and a queue out (built). | Chosen. An answer is queued in the transaction that ends its task or moves the offset. It keeps a row for each offer for ever, as the node does. |
| what it reads | Types generated from the schemas (argued). | They would parse a field that nobody looks at, and so drop it. |
| | A tree that remembers what has been read (built). | Chosen. Whatever is left rejects the message by name, in any version of it. |
| a half-written file | Demand a rename, or wait on every file (argued). | `cp` and SFTP do not rename, and a wait slows everybody. |
| | Take a file as soon as its root element has ended (built). | Chosen. No prefix of a message is one, so only broken files wait. |
| durable outbox files | A sync for each file (argued). | An instruction brings 3 to 5 files. |
| | One sync of the file system a second, until which a message stays queued (built). | Chosen. A kill repeats that second's messages, marked. |
| near misses and fails | List the open offers now and then (built). | The stream has neither. A listing counts only if the stream has reached its offset, and has no later change of that offer. |
| commits that the ledger gives up | Stop, and with `--accept-gaps` declare the reports void (built). | The feed can undo its rows, but a bank has acted on a confirmation. |

## What it costs

The goal was 2,000 instructions a second. **Each of two gateways now confirms that many, with a p99 of 560 ms,** in one run of 20 s. With three kills of each they fell behind, to 1,100 a second.
One thread used to make every file of the outbox, and got to 1,670 to 1,930 a second on the disk, against 1,994 in memory. Four threads now write the drafts (`49e600ce`). The table is from before that.
`checks/iso20022/run BINARY load RATE SECONDS KILLS` checks every confirmation and the final balance. No run lost one, or settled anything twice.

| a quiet machine of 32 cores, the `quick` profile, each of two gateways | confirmed a second | µs of its CPU for each |
| --- | --- | --- |
| 2,000 a second for 30 s, three runs | 987 to 1,333 | 769 to 1,189 |
| the same with three kills of each, three runs | 905 to 1,182 | 887 to 1,178 |
| 4,000 a second for 10 s | 1,223 and 1,332 | 978 and 813 |
| the same with all files in memory | 1,680 | 574 and 494 |

In those runs one Python process wrote, read and deleted all of a bank's files, and the clock stopped when it had read them. It may have been the limit, which is not proven.
It now writes in another process and goes by the files' times, and has not been run again on a quiet machine.

On four cores of a very busy machine, which the nodes shared, a seller's gateway alone took 22,000 instructions and answered each with sese.024 at 2,650 a second on the disk, for 392 µs each, and at 2,880 in memory, for 253 µs.
The buyer's alone then confirmed them at 592 and 760 a second. In memory, 99% waited under 9.3 s and the last about 20 s, which was not traced.

On the disk, 60% of the gateway's time is in the kernel. The rest of the profile is flat. Several messages in a file are the next thing to try.

## What went wrong on the way

- **Deleting a synced file took 796 µs, against 59 µs before the sync**, on a disk that is mounted with `discard`. So whoever fell a second behind fell further, and the first runs got 312 to 514 a second.
  Sixteen threads bring that to 150 µs. With those in both the gateway and the driver, the same four cores got 854 and 918. The first guess, that the buyer's cash was one hot contract, was wrong.
- **A page of camt.053 can end between two legs that fund each other.** The running balance was unsigned, and the gateway crashed.
- **ISO's own example has an ISIN whose check digit is wrong**, so the directory cannot list it. An instrument without an ISIN may therefore have one as its name.
- **Instructions under different references do not keep their order.** A test's second file settled ahead of its first. The manual says so.
- Reading the code found three more. A task ended as soon as its offer was in the log, so a lost log could have left it unanswered. Work on the inbox could outlive its connection, and race the next. And the statements of thousands of parties would have filled the queue of requests.

## What is not proven

- The outside check's rules were written together with the gateway. They held through one wide run of 76 episodes, and the short form leaves them out.
- No power was cut. The time to open a state of many gigabytes after a kill was not measured, and nor was HTTPS under load.
- That sese.028 gives the direction of the other party's instruction is market practice as remembered, and was checked against no source.
