# Starved machines

**Decided on 4 January 2027, and in force.** Two kinds of test had failed on an overloaded machine, and were
[only recorded](reviews/fault-tests-that-went-slack.md): the floods, with `NODE_SILENT`, and an election among five sequencers that took 3.5 s.
Both had a cause in the system. Neither test was changed.

## The floods

To starve a test on purpose, we pinned it to two cores together with a number of busy loops:

```sh
for n in $(seq 32); do taskset -c 0,1 timeout 60 sh -c 'while :; do :; done' & done
taskset -c 0,1 cargo test --workspace --test hostile flood::    # build it first, without taskset
```

Each figure is for the three floods, on a machine that others were also using.

| busy loops | at `4c73e77` | at `f084a7f` |
| --- | --- | --- |
| 8, 16 | all passed | |
| 32 | two of three failed | all passed |
| 48 | | all passed |

A record of every report that the leader got showed two causes, and both were fixed limits.

- **The allowance was a count.** A sender may be 512 requests ahead of a reader. On a sixteenth of a core that is more than a second of
  work, so the mediator fell up to 1.4 s behind, and a member that is 1 s behind is silent. The flood alone could silence a healthy node.
- **A member reports between batches.** Gaps between reports grew from 100 ms to 250, and then to 409 and 429, against a limit of 400.

| option | status | |
| --- | --- | --- |
| The node retries `NODE_SILENT` for its client while the silence is young | argued | It would pass the test by hiding what the test looks for |
| Wider limits for everybody | argued | A paused node would be noticed later. And a reader that is over 1 s behind makes trades time out, so the refusal would only become an abort |
| Every sender starts with a small allowance, as in TCP's slow start | argued | It would also spare the first burst, but every honest burst would pay for it |
| **A congestion window for each sender at each reader**, halved while the reader is 0.4 s behind and the sender uses over half of it | built at `f084a7f` | A sender that keeps to its pace is rarely near its allowance, so only a flood is squeezed. The tests of overload pass unchanged |
| **A member may go unheard for twice its longest recent gap**, up to 1 s | built at `f084a7f` | A regular member is still silent within half a second. A member can stretch only its own limit |

Our first window shrank only when the reader reported that it had moved, so as not to blame a reader whose stream had stalled. That was wrong. A
slow reader spends seconds inside one batch, and reports all the while without moving. At 100 envelopes a second it was still silenced.

The first 512 requests of a flood still get in before anything is known of the reader, so on a slow enough machine a flood can silence it once,
for as long as those take. `a_flood_does_not_silence_a_reader_however_slow_its_machine` starts counting after that.

**A flood of large envelopes did that.** `trades_commit_while_their_issuer_is_sent_mandates_by_the_million` failed once with `NODE_SILENT`, at a load average of about 110. The window had
shrunk only the count, and this flood fills the allowance of bytes. That now shrinks with it. Filing only one change of mandates from a part (`eeabbdc`) made no difference, and was undone. With 4 busy loops the test
passes, as it did before. With 14 it still failed two runs of three, within its first seconds, so the cause was the first 2 MiB, which can hold half a million writes. The sequencer can tell a change of mandates by
its [copies](no-hidden-mandates.md), and since `97eda43` counts its bytes 16 times. The test, unchanged, then passed three runs of three with 14 busy loops and with 20, though the rest of the machine was quieter by then.

## A pause that had not begun

`a_paused_node_is_named_as_silent_and_as_the_one_whose_vote_was_missed` failed once on a busy machine: the trade that it sends straight after pausing a confirmer never timed out. `SIGSTOP` reaches
a process's other threads only once the thread that took it has been scheduled, so the confirmer could still have voted. `Supervisor::pause` now returns only when every thread has stopped.
That run's logs were not kept, so this cause fits and is not proved. The test is unchanged.

## The election

We had guessed at the processor, since the failure came at a load average of 150. That was wrong: with 24 to 128 busy loops on its two cores the
test passed every time. A process that mostly sleeps is scheduled promptly. The other thing that a machine full of compilers lacks is its disk, and
with slow syncs the sequencer's deterministic tests showed elections of that length at once. We have no record of the disk in the run that failed, so this
is a cause that fits, and not proof.

The table gives the time from the leader's death until another has committed an entry, with five replicas of which a second is cut off. It is the longest of four choices of that second one.

| each sync takes | before | the clock waits for syncs | also, candidates keep their distance (`5c02ed7`) |
| --- | --- | --- | --- |
| 0 ms | 0.38 s | 0.38 s | 0.38 s |
| 200 ms | 0.84 s | 0.84 s | 0.84 s |
| 300 ms | 1.62 s | 1.02 s | 1.02 s |
| 400 ms | 2.70 s | 1.22 s | 1.23 s |
| 600 ms | 4.55 s | 3.32 s | 1.82 s |

1. A round needs the candidate's sync and then its voters', and the timeout of 0.3 to 0.46 s ran meanwhile. Each round was given up just before it was
   won, until enough had failed to stretch the timeouts. The clock now stands still while a replica syncs a new term, and for as long again.
2. A replica may not campaign until it has synced all that it holds, and it waited for that one tick short of its own timeout. Replicas that finished
   together therefore campaigned together, and split the vote. They now wait short of the *first* replica's timeout, which keeps their order.

`cargo test --workspace --lib slow_disks_cost -- --nocapture` prints the last column.
