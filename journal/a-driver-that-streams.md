# A driver that streams

The driver held the whole trace and all that it had seen, and needed 26 GB for 13 million trades. So nothing longer could be
measured. It now has to play 72 million trades in 2 GiB, from several machines, and be exactly as strict as it was.

Every figure here is from one 32-core machine that others were using too, at a load average of 50 to 220, with release builds
without link-time optimisation. Memory and disk figures hardly depend on that. Times do, and most of these runs were overloaded.

## Where the record goes

| option | memory | disk | verdict |
| --- | --- | --- | --- |
| Keep everything in memory, built at `e8b85e0` | 3 KB more with each trade | none | It does not fit |
| Check during the run, and forget what is behind a watermark. Argued | The window, and every party's books at once | little | No, for three reasons below |
| Record to disk, already dealt out by trade, and judge afterwards a part at a time. Built at `80f4693` | Follows the world | About 415 bytes a trade | Chosen |

1. The watermark is the slowest party's stream. A wiped node that takes 200 s to return holds back 2.4 million trades at 12,000 a second,
   so this design must spill too, and is then both designs.
2. It would not be as strict. An id that is decided again an hour later, or an update at an old offset, meets nothing that remembers it.
   To catch those it needs a second store of summaries, and a second set of rules.
3. Checking takes about 50 µs of CPU a trade, a quarter of what the driver spends now, and it would be taken from the nodes while they are timed.

The price is that a breach is reported only at the end, and that the end takes minutes.

## Each thing that grew

| what | now |
| --- | --- |
| A generated trace | The generator's state is saved every 4,096 trades, and a block is drawn again when needed, at 2 µs a trade. Spooling it would have added some 170 bytes a trade, also on every machine that runs `audit` |
| A trace's file, and ids repeated long apart | The lines go to the scratch file. Sorting their ids' digests finds every retry and every reuse. Reading 0.2 and 1 million trades took 115 and 157 MiB |
| Which trades are fundable | Bounds for each position. At the fixed point a trade is admitted just if it fits the final ceilings, so nothing is kept for each trade. Trades that wait for proceeds spill, and get further rounds |
| Outcomes, views, and the agreement of owner and issuer | Judged by block of trades, since they need no other trade |
| The books, and reads at old offsets | Commits and reads are dealt out by party and by offset, and six of 128 lanes are replayed at a time |
| Live contracts | A party that receives more than it spends piles up millions in one position. They are spent oldest first, so the middle of the queue is paged out |
| A contract that is consumed twice, long apart | It is not live, and its id names the offset at which to look for its creation |
| Nodes that go back in time | Calls are dealt out by the second, and swept in order |
| The canary search | A Bloom filter of at most 256 MiB picks candidates, which are joined with the memos by partition, on digests of 128 bits. Reading the disks once for each batch of memos would have meant a dozen passes |
| Percentiles and plots | A row for each trade in the scratch file, and an external sort, so they are still exact. A histogram that is exact to the microsecond grows with the longest wait |
| Calls in flight | At most 40,000 (`384eae1`). See the wrong guesses |

Three things still grow. Handles to blocks and the generator's states take a byte or two a trade. The holdings and mandates of `peak` grow with the
run, but never beyond its world. And the history of a cluster that has been used before is read into memory.

## The same verdicts

At `80f4693` and `384eae1` both checkers exist, and the unit tests cut the new one's limits to a few items, so that a short record is spilled, paged and
judged in many parts.

- Every planted breach, and 3,000 records that were damaged at random in one to five places, gave the same count of each kind of breach, and the same
  messages wherever all are listed. Between them they have all 14 kinds that a record can show.
- The same records, split among three recorders and merged again, gave the same kinds.
- The two canary searches agreed on random memos that overlap and are shared, and the two funding analyses on 4,000 random traces.
- `trace peak` wrote the same bytes as `33de29a` for five sets of options, with bursts and with too few contracts among them. A test pins two.

`a8a03b1` removed the old code. The planted breaches stay, and so do the old checker's counts for 460 of the damaged records.
The report's figures have no such comparison. Their unit tests have the same expectations as before.

```sh
git checkout 384eae1 && cargo test --workspace --lib -- --include-ignored --skip soak
```

## Memory

The driver's peak, in MiB, with real nodes:

| `bench --seed 1` | trades | in memory, `eed7adf` | streaming, `641fb55` |
| --- | --- | --- | --- |
| `--scale 0.1 --rate 1500 --history 20 --seconds 45` | 68,000 | 995 | 514 |
| the same, `--seconds 360` | 539,000 | 2,399 | 669 |
| full size, `--replicas 2 --rate 2000 --seconds 40` | 80,000 | | 823 |

Real nodes could not go further on this machine. So a soak test has the checker's honest ledger make the record, for the full world, and does all else that a
driver does. At `80f4693`, with 16 threads:

| trades | holdings | mandates | generating | working out mandates | recording | checking | searching | reporting | scratch file |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 million | 0.45 million | 2.1 million | 52 | 166 | 199 | 503 | 737 | 317 | 801 |
| 16 million | 1.11 million | 9.1 million | 102 | 337 | 322 | 751 | 1,201 | 407 | 6,326 |
| 72 million | 1.45 million | 24.4 million | 126 | 636 | not run | | | | |

The search's filters are at their full size from 16 million trades on, and its partitions have been halved since. Checking follows the holdings, which
level off. So 72 million trades should fit, but **that has not been run**. Judging the 16 million took 1,400 s of CPU, a third of it for canaries.

```sh
SOAK_SECONDS=1600 cargo test --release -p harbourline-workload soak -- --ignored --nocapture
```

## Disk and CPU

The scratch file peaks at about 415 bytes a trade, which is 30 GB for 72 million. The nodes wrote some 34,000 bytes a trade in the same runs. It is
written in blocks of 256 KiB before compression, and the system is told ten times a second to start writing them, so that no sync waits behind half a
minute's worth. The machine was too disturbed to show whether the nodes' tail notices. A block's room is freed once it has been read.
`outcomes.jsonl` is as large again, at 448 bytes a trade, and 54 with `--gzip-outcomes`.

The aim was that the driver's CPU a trade should not rise. **It rose a little.** Run side by side, the two runs of 360 s took 0.231 and 0.238 ms, which is 3%
more, and short runs that collapsed into retries took from 2% to 10% more. In a profile, writing the record and drawing the trace again were about 5%.

## Several processes

| way to share the work | verdict |
| --- | --- |
| Every third trade. Argued | All processes call all nodes. To see a node go back in time, one process's answer must be held against another's call, and the check is then only as strict as their clocks agree |
| By participant, built at `80f4693` | Chosen. Each node is timed by one clock. The busiest bank submits a seventh of the trades, so this spreads over some six processes and no more |

The assistants keep their parts of the record, and the leader reads them over TCP and spills to their disks too. Copying all to the leader would have been
simpler, but a machine with a disk of 32 GiB cannot hold the record of 72 million trades, and three can. This has been run on one machine only, and not at 50,000 a second.

## Wrong guesses

- **That the record was all that mattered.** With it on disk, 120,000 trades still peaked at 1,258 MiB, in the search of the stores. Opening four stores at a time
  instead of sixteen was not enough: at full size it reached 1,458, because the allocator keeps what each of 32 threads has freed. On eight threads the same run took 823.
- **That calls in flight are few.** With the whole cluster paused for 20 s at 8,000 a second, they took 1,650 MiB, at some 10 KB each. With a limit on open calls,
  the same pause at 12,000 a second took 1,205.
- **That a run fails if a node does not come back.** The driver gave the node up after a minute, noted `null`, and passed the run if the node then turned up for the
  closing reads. A wiped replica that was frozen for 75 s as it restarted passed at `33de29a`. Since `e8b85e0` it fails with `never_recovered`.

## The rules for several drivers

The processes may start in any order, and wait half an hour for each other. With several drivers, the history must be longer than the set-up, since only the first follows its parties during that.

- The leader sets up the world, does the faults, and writes all the files. A fault waits only for the leader's own sends. It may also start the cluster, for drivers on its own machine: give them `--cluster DIR/cluster.toml`.
- The records of all are judged as one, by the same checks. A process that joins exits with 0 once its share has been judged, whatever the verdict.
  If one is lost, the others end with `DRIVER_LOST`, and there is no verdict.
- The leader sets the others' clocks at the start, and reports how far they have drifted by the end. That affects the waits, but no check, since each
  node's answers are timed by one process. For a long run, keep the machines' clocks running at one rate with NTP.
- While it judges, the leader uses the others' scratch files beside its own. So their disks add up, and they should be in one site.
