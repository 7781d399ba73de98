# Which Raft library

**`raft` 0.7.0. Against `openraft` 0.10.2 it is a tie on throughput, latency and failover, and it uses about a quarter
less CPU at our peak.**

## The problem

A trade is three sequencing rounds, so whatever the library adds to a commit, a trade pays three times.

The choice did not wait for this trial. The sequencer was already being written on `raft`, because it has no I/O,
threads or clock. The seeded simulator needs that, and so does [the restart rule](restart-rule.md), which has to hold
back votes and reset a leader's idea of a follower. `openraft` owns its tasks and timers; its runtime can be swapped,
but we did not try that. On the other side, `raft`'s last release is from 2023, and `openraft` is actively kept. So the
question here was whether we were giving up speed, and enough of it to turn back.

## The trial

Three replica processes on loopback TCP. Both libraries get the same append-only log (one thread, one `fdatasync` for
all that is waiting), framing, allocator and load. Waiting proposals go into one Raft entry, up to 250 KB, whenever the
*window* of uncommitted entries has room. Both have pre-vote, pipelined replication and writes to disk that overlap it.
The last column is `openraft` with `broadcast_submitted_on_append`, its option for replicating earlier.

- **Saturated:** 600,000 proposals of 2,500 bytes, all due at once, with a window of 32. A run lasts about 2 s.
- **Paced:** Poisson arrivals at 28,000 a second for 6 s, the first second not counted in the waits. That is 4,000
  trades a second, each a request of 2,500 bytes, five votes of 150 and a verdict of 200. A wait runs from when the
  proposal was due until the leader applies it. CPU is all three processes, the load generator included.
- **Failover:** `kill -9` of the leader under the paced load, until a successor commits a proposal of its own. Both
  send heartbeats every 50 ms and campaign after 450 to 600 ms of silence.

Timed alternately, six runs each, on an otherwise idle 32-core machine. Median, and in brackets the range of all runs:

| | `raft` | `openraft` | `openraft`, replicating earlier |
| --- | --- | --- | --- |
| saturated, thousand proposals/s | 273 (226-290) | 272 (224-292) | 269 (264-309) |
| window of 64: p50, ms | 1.26 (1.22-1.51) | 1.33 (1.27-1.68) | 1.30 (1.19-1.47) |
| window of 64: p99, ms | 1.83 (1.78-2.26) | 1.92 (1.83-4.82) | 1.86 (1.67-2.51) |
| window of 64: CPU seconds | 17.3 (17.1-17.6) | 22.6 (20.3-23.3) | 23.2 (22.2-24.7) |
| window of 2: p50, ms | 1.53 (1.43-1.97) | 1.50 (1.43-1.57) | 1.47 (1.36-1.63) |
| window of 2: p99, ms | 2.20 (2.07-3.75) | 2.21 (2.09-2.32) | 2.13 (2.01-2.51) |
| window of 2: CPU seconds | 11.7 (11.4-12.1) | 15.7 (15.3-16.1) | 15.7 (15.4-16.4) |
| failover, ms (30 kills each) | 492 (445-581) | 490 (465-604) | not run |

The code is in `8cf0402`, and was removed afterwards. From `trials/raft-library`:

```sh
for run in 0 1 2 3 4 5; do cargo run --release --locked -- . $run; done
```

## What it says

- Only CPU lies outside the spread between runs. Nothing here argues for turning back, and nothing but CPU would have
  argued against `openraft`. The choice rests on the simulator and the restart rule.
- Both carry about 680 MB/s of proposals, some fifty times the paced load's 14 MB/s. Failover is the election timeout
  and little else.
- The window matters more than the library. Going from 2 to 64 takes 0.3 ms off a commit, and costs half as much CPU
  again, for four times as many entries (about 44,000 against 10,000).
- A commit took about 1.25 ms, so three rounds are nearly 4 ms on one machine. We had estimated a floor of 1.5 ms from
  bare round trips and syncs. The trial does not show where the rest goes, only that both libraries pay it.

## What went wrong on the way

- **The first results had `openraft` more than twice as fast:** 218,000 against 80,000 a second, and then 179,000
  against 75,000, on a busy machine. `raft` had gone first both times. On the idle machine the very first run was just
  as slow (73,000), and the same binary did 288,000 straight afterwards. The likely cause is memory that the virtual
  machine had not touched yet. The trial rotates the order and discards one warm-up a run.
- **`openraft` hung, apparently through our own mistake.** Its leader refuses writes while no quorum has acknowledged
  it lately, and we wrote without listening for the answer. With a retry it did not hang again.
- **Equal settings are not equal timeouts.** `openraft` waits for its lease, which is `election_timeout_max`, and then
  for an election timeout. Its 150 to 300 ms means 450 to 600 ms, so that is what `raft` was given.

Not measured: TLS, a real network, readers, snapshots, restarts, five replicas, or a long run. Both logs were also held
whole in memory.
