# One loop for a sequencer

**Decided on 5 January 2027.** The three replicas took 0.68 ms and 9.1 wake-ups a trade, on four threads each, and a trade crosses them three times.
We expected one thread to save most of those wake-ups. **The one timing that we have shows a seventh less CPU at the sequencers, and no shorter wait.** The rule that we kept came after it, and has not been timed.

## The shell

| design | | |
| --- | --- | --- |
| four threads, a task for each connection | built at `ca8e1be` | replaced |
| one thread, whose tasks move to a pool while it is 85% busy | built at `209863c` | changed, see below |
| **the same, but only once its turns also take 1 ms** | built at `8219480`, with 2 ms at first | kept |
| a loop of our own over `epoll` | argued | A profile of `69cd541` was flat. Its largest items were the kernel's waking of readers and its own, which such a loop would pay too |
| the sync on the loop as well | argued | It saves two wake-ups an entry. But a disk that hangs would stop the heartbeats and the hand-over, and a slow disk would pass for a slow processor |

A connection is the same task wherever it runs, so there is one way to read and write it, and nothing to set. Handshakes and uploads always run in the pool, or a thousand members that
reconnect would stall the log. A sequencer now ignores `threads` in its file.

## What was measured

An idle 32-core machine, three rounds of `bench --seed 1 --seconds 8 --contracts 500000`, and the median of each figure. The first round was disturbed by the machine's host.
`69cd541` takes its way of batching from `HARBOURLINE_TRIAL`, and `17879b1` takes the rivals out. Wake-ups are voluntary context switches.

| at 4,000/s | `HARBOURLINE_TRIAL` | p50, ms | p99, ms | CPU a trade, ms | of that, sequencers | their wake-ups |
| --- | --- | --- | --- | --- | --- | --- |
| `ca8e1be` | | 14.0 | 28.1 | 3.56 | 1.00 | 8.2 |
| **up to three entries in flight, 1 ms apart, as before** | `1000,0,0` | 15.5 | 30.1 | 3.33 | 0.85 | 7.4 |
| an entry whenever the leader's disk is idle | `0,1,0` | 17.0 | 36.1 | 3.40 | 0.85 | 6.9 |
| the same, at least 0.5 ms apart | `500,1,0` | 16.2 | 31.4 | 3.38 | 0.85 | 7.3 |
| 1 ms apart | `1000,1,0` | 16.5 | 34.4 | 3.31 | 0.83 | 6.9 |
| 2 ms apart | `2000,1,0` | 17.3 | 33.7 | 3.04 | 0.73 | 6.2 |
| 0.5 ms apart, and turns of the loop 0.2 ms apart | `500,1,200` | 17.5 | 32.6 | 3.09 | 0.77 | 5.9 |
| 1 ms apart, and turns 0.4 ms apart | `1000,1,400` | 18.8 | 35.6 | 3.06 | 0.72 | 5.2 |

So a tenth less CPU costs 2 to 3 ms of the median, by either means. We kept the spacing that waits least.

At `--rate 20000` that machine kept up in no design. The sequencers took 0.30 ms a trade at `ca8e1be`, 0.29 with `1000,0,0` and 0.18 with `1000,1,400`, and all nodes 1.55, 1.57 and 1.30.
Those runs differ among themselves by nearly as much. But spacing the turns saved CPU in every round at both rates, and a heavy log already spaces its entries by more. So **turns are 0.4 ms apart while the log is heavy**, from about 9,000 trades a second.

## Our wrong guesses

**That a busy loop needs help.** The leader took 0.49 ms a trade, which is two cores. So it had moved to the pool, and the pool's own wake-ups then kept it too busy to come back. The table therefore
mostly measures the pool. A loop that is always busy loses nothing while its turns are short, since more messages share each. It now gives its connections up only when
its turns are long, and takes them back after 2 s unless the log is heavy.

**That group commit would shorten the wait.** Cutting an entry just when the leader's disk is free should lose nothing. It lost a millisecond, presumably because the followers then begin later.

**That ticks delay trades.** From the code: an entry that waits out its spacing has an earlier one in flight, whose commit wakes the loop, and readers rest only while entries come every few milliseconds. We added no timer.
We did not trace where each millisecond of the median goes.

## The leader's bytes

It sends each trade to two followers, to the archive and to a third of the readers. While the log is heavy it now leaves the last two to followers (`cec41ea`), which should leave about 6.4 KB a trade of 11.
That figure is arithmetic, and 50,000 trades a second have not been tried. The suite shows the moves only over a fake network. The faults on real processes also passed, once, with the thresholds in `cadence.rs` and `pool.rs` lowered until any trading counted as heavy.

- **Readers are advised, and not sent away.** One that was turned away and could reach no follower would stop. It asks the follower first, and moves once it has an answer. Its later looks at its own site's replica are told the same advice, so it stays away for just as long as the log is heavy.
- **A follower uploads on a lease** of one second. Without the leader's choice, a dead follower would cost the others 3 s of patience for every few segments. A leader that misses a segment for 2 s uploads by itself for a minute.
- **Not at the peak.** A follower's uploads [gained nothing there](sparing-the-leader.md), and readers would cross between sites.

## `relay` is gone

It was 600 lines, a second kind of connection between replicas, and a setting that nobody could choose well (`ca8e1be`). [It had gained](sparing-the-leader.md#the-relay) nothing with 150 participants, and a third of the median with 1,000, for more CPU and a slower failover.
Making it automatic would have kept all of that code, to be run only at loads that few tests reach. Instead an [idle member sends half as many packets](quiet-members.md).
What it costs: the leader takes in every member's packets itself, which was once its ceiling, and a member that is cut off from the leader alone has no way round. Neither has been measured again.
