# The size of the registry

**A change to the registry holds only what is new, and every reader gets every change. At 150 members and 5,000 instruments,
`add-instrument` adds 123 bytes to what the log keeps for ever, where it added 137,593.**

## The problem

Each change published the whole roster or the whole directory, with a wrapped key for every member. Every replica keeps every change,
in memory and in its snapshot, which travelled as one frame of 1 GiB at most. So after about 7,800 changes at that size a wiped
sequencer could not rejoin. We suspected this from reading, and measured the bytes on the simulator's stage. The test showed a second
ceiling: a directory of more than 4 MiB fitted in no submission, and from then on no party, instrument or participant could be added.

| bytes kept for ever | at `33de29a` | with deltas |
| --- | --- | --- |
| `add-instrument` | 137,593 | 123 |
| `add-party` | 137,596 | 111 |
| `admit`, with one party | 169,497 | 493 |
| `rotate-keys` | 32,122 | 639 |
| `set-timeout` | 32,122 | 97 |

The format's version mark has since added a few bytes to each change of the roster.

```sh
cargo test --workspace --test governance what_the_log_keeps -- --nocapture
```

## Options

Only the last was built (`f392fad`). The others were argued.

| | why, or why not |
| --- | --- |
| Keep only the latest roster and directory | A node that replays must judge each request by the registry of its time. Changes would have to stay until every member's backup covers them, so a member that never started would stop all pruning |
| Deltas for the members of the day, and a full copy for each newcomer | The copies add up to the registry's size times the admissions: 20 MB for 150. Each delta also names 150 recipients |
| The same, with the newcomer's copy as an ordinary envelope | Nothing is kept for ever, but the archive cannot be pruned between an admission and the newcomer's first backup |
| **Deltas for everybody, under one key** | Each entry is kept once. A newcomer reads them from the founding, sets the directory's aside, and opens them with the key that its admission brings |

Since the changes are for readers who may not exist yet, they are no longer in the segments' index or in the archive. A replica merges
them into each reader's stream from the list that it keeps anyway. A snapshot has one frame, or one record on the disk, for each change,
and a large directory is published 10,000 entries at a time. What bounds the registry now is memory.

## The price

At first the directory's key was never rotated, which [bug 417](bugs/417-stolen-tls-keys.md#the-directorys-key) has changed. A new one would have to be wrapped for every member, about 12 KB at each rotation, which is the
growth that we set out to remove. So a retired seed still opened later names, for somebody who also had a sequencer's copy of the log.
Any token of any node shows those names.

## What we did not expect

The change redrew the simulator's runs, and seed 3000000029 then halted an honest mediator with `MISSING_KEY`. A node stopped when it was
told twice in a row that its keys were retired, and two rotations in quick succession had each overtaken one dial. It now stops only if it
had no newer pass to show the second time.
