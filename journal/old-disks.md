# Old disks, found in time

> This decision has been partly replaced by the fix of [bug 103](bugs/103-old-sequencer-disks-spend-cash-twice.md).

Built at `a691cb0`. [docs/recovery.md](../docs/operate/recovery.md#when-most-of-the-sequencers-disks-are-lost) says what an operator sees, and exactly what can still go unnoticed.

## The problem

When most sequencers came back with whole but stale disks, [they halted only once the archive or a member proved it](losing-most-disks.md#old-disks). The archive lacks
the last 8 MiB, which on a quiet ledger is hours. A member that had read less could connect first and trade on the fork. If the others had crashed before storing
what they had shown, no proof ever came. We knew from reading our own list of what halts the ledger. The simulator excused any loss to old disks, and did not judge
the clients' record after a disaster. A replica that had not itself restarted never looked at the archive again, so a surviving leader did not even check that.

## Three witnesses

The bounded wait below has since been given up: see [bug 103](bugs/103-old-sequencer-disks-spend-cash-twice.md).

| option | verdict |
| --- | --- |
| a survivor halts if most disks lack an entry that it knows to be committed | argued. One old disk beside one that is merely behind looks the same, and must not halt |
| **replicas gossip each disk's last committed entry, and keep all of them beside their own mark** | built. Ten small messages a second to each peer, and no further sync. An old disk becomes suspect, and the rule for empty ones does the rest |
| note every commit in the object store before it is delivered | argued. It alone would close the last second, but puts the store's latency and its outages into every trade |
| note the head only when an envelope was sequenced | argued. A member's position also moves with the empty entries, so it would halt the log later, after trades on the fork |
| **the leader notes its head once a second, in an object for each replica** | built. One write and a check of the label, off the commit's path. With one shared object, a survivor could overwrite a proof that nobody had read |
| wait for every member, or for most | argued. A dead or hostile one holds the ledger, and a commit may have a single honest reader |
| **wait 0.25 s for all running nodes, and up to 1 s for a missing member** | built. The sequencer does not know how many nodes a member has, hence the quarter, which is longer than a node's pause between two attempts |

A mark is a term and an index. An index alone would make every disk look old after a resumption, which goes on from a shorter log.
`harbourline up` used to start the members only once the sequencers were ready, which would have silenced the third witness at every start. It now starts all together.

## When to wait

| option | verdict |
| --- | --- |
| at every election | argued. A failover would take 0.55 s instead of 0.3, and 1.3 s while any member is down |
| when the leader has itself just started | argued. It misses a survivor that is elected, and a leader that was paused through the whole lost history |
| **when a restart finds a majority that has not yet caught up with a leader free of doubt** | built. The doubt is one byte in every message, so whoever leads hears of it before it can commit |

In the sequencer's own tests, with simulated time and a millisecond's delay, the time from a loss of power to the next delivery is 0.30 s for the leader alone,
0.55 s for all three, and 1.30 s for all three while a member is dead.

## What the model found

`--remembers` adds the marks to [the restart model](restart-rule.md). One disk may be old unawares, or any number if a survivor remembers a mark beyond each.

My first version carried the marks in questions, so that whatever a survivor said in round one was known to all who answered round two. The model broke it in 14 steps:
the survivor hears the second disk's mark after it has answered round one, and that replica answers round two as if it were whole. The asker cannot simply call it suspect,
since a mark may be newer than an answer. So it now repeats a round in which a restarting replica was behind a mark and did not say so, and questions carry no marks.

The model then showed what no such rule can do: a survivor that has already given its last answer cannot testify to what it learns afterwards. So the promise
is about marks that it had before the first old disk started. With that, one term and one entry, no promise is broken in 171,250 states (3,127,736 with two terms), and a single old
disk never halts the log. Messages are not delayed there, and a resumption is tried only to show that a halt can end.

```sh
cargo run -p harbourline-models --example explore -- restart --terms 1 --delayed 0 --remembers
```

The object store, the members and the doubt are not in the model. The simulator has them.

## Each part is needed

Each was taken out of the code in turn. Then the tests in `crates/sequencer/src/tests/old_disks.rs` were run, and
`harbourline simulate --first-seed 10400000000 --seeds 60`, in which only one kind of witness can tell.

| taken out | how | tests that fail | seeds that fail |
| --- | --- | --- | --- |
| the marks | `is_behind_its_mark` is false | a survivor that is behind, an old disk stays suspect | 13 |
| keeping them on disk | `Log::open` returns none | a survivor that is behind | 13 |
| suspicion beyond the mark | no `suspect_if_old` | an old disk stays suspect | 0 |
| repeating a round | `is_outdated` is false | a round is repeated, in `consensus/marks.rs`, and the model | 0 |
| the leader's notes | `may_note` is false | the object store shows, a log that went on, a leader that slept | 9 |
| the doubt | `is_doubtful` is false | the object store shows, a member that is slower, a leader that slept | 24 |
| a peer's doubt | `Doubt::hear` ignores it | a leader that slept | 0 |
| the wait for members | both bounds are zero | a member that is slower | 5 |
| either bound alone, or judging an outbox's position | | a member that is slower | 0 |
| holding readers back | `admit` is always told that the log is assured | the object store shows, a leader that slept | 0 |
| the marks, the notes and the doubt together | | all but the test of how long a start takes | 45 |

At first only one seed missed the notes, since the simulator's segments are so small that the archive knew as much. Those seeds now have the default size.
The first version also held every reader back during the wait, the witnesses too, and the sweep showed that no member ever found the log forked any more.
A reader's position is now judged at once, so a member that reaches only a follower is heard as well.

Seed 10400000266 then found a false `ARCHIVE_GAP`. Every witness was away, the log went on, and when the store came back the replicas archived the fork before they had looked at it.
That segment was never compared with the history that the operator gave up. A replica now archives and prunes only after its look, and not while the look shows a fork.

## After a fork

**Old disks go on unnoticed only if no surviving replica remembers more, and the witness that vouches is wrong:**

- A survivor remembers if it ran for 0.2 s after the copies were made, or for about a second if it then lost power.
- The store is wrong if it was rolled back too, or took no note in all of the lost time, because that was under a second or it went away just as the copies were made. A node that has a lost position must then also fail to connect in time.
- The participants are wrong if every one of their nodes was rolled back too. The store must then also be away or wrong.

The sequencers then halt as soon as a witness that knows better is back. Only one branch can be kept. That is the one which the old disks have made, unless the real disks are put back and theirs is [chosen](../docs/operate/recovery.md#the-way-on). `resume-log` names the offset at which the branches part if the archive, a note or a member shows it. It can be up to 24 entries earlier.
For that, every member keeps an *epoch history* beside its position, and every note has one too. It says where each of the latest 100 leaders began, and each of the latest 100 starts of most replicas. The sequencers authenticate it.
A store or backup from a release of format 4 has none, and nor has a note until the ledger is [upgraded](../docs/operate/upgrade.md). A position alone shows the fork only if its branch has been started no more than once since.
If a slow clock may have had both use the same offsets, the kept branch's offsets since then are [in doubt](../docs/integrate/api.md#an-abandoned-offset).
Every gap between two leaders of the kept branch, from where the branches may have parted to where the lost one ran, is listed as abandoned too, since the lost one may have used those offsets.
If nothing shows where they parted, that is every gap since the ledger began, and after a slow clock every earlier offset is in doubt. Without an epoch history, the same can happen if the sequencers were all restarted twice after the last entry that survives.
A member of a branch that had left the log earlier than an order knew, or had used offsets that it did not put in doubt, halts the log once more. So does one that cannot show where its lost history left the log. If every witness has been rolled back for good,
nothing in the ledger can tell that the lost commits were made. **So never put copies back on most of the sequencers.** Empty disks are always noticed.

A real disk that is put back after that ends its sequencer with `LOG_ABANDONED` if it holds anything that the log lacks, even a single submission, and the others go on.
Keep it as evidence, and tell every member that commits from just after the copies were made are lost. The same can happen if only that disk was swapped out while all the sequencers started. Its last entries were then never committed, and nothing is lost.

In three cases a real disk whose lost commits are all among its last 24 entries, and unmarked, looks just like a deposed leader's, and is refilled: it is put back before its seat has committed anything on another disk, its replica was retired,
or the others ran on from snapshots of their memory. The sequencer first copies the entries that hold submissions to `overwritten-OFFSET` in its data directory,
and logs "set aside entries that the leader lacks" with their offsets. In the first two cases a cold start has replaced them. The file's name then ends in `.aside-1`, and it raises [`LOG_DAMAGED`](../docs/operate/runbook.md#log_damaged) until you remove it.
The third case looks like an ordinary failover, which raises no alarm. Of those files the latest eight stay, each of about 12 MiB at most.
