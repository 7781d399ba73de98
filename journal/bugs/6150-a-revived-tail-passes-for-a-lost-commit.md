# Bug 6150: a revived tail passes for a lost commit

**How it showed.** A sequencer ended with `LOG_ABANDONED` within the fault model, although nothing was lost. [A model's reading](../reviews/review-the-proofs-of-the-limits.md#the-cold-start-and-what-is-decided) found it, and a test in simulated time then staged it.

**The sequence.** Of four replicas, only A and B ever have a bad disk. A stamps T alone, and its successor B stamps R alone. A cold start without R revives T, and A stamps S alone.
A second one, with R and without S, goes on from R. Nobody was told of T. A's real disk is then put back, and is turned away.

**The cause.** `known_from_log` counted all before a log's last epoch as committed, since a leader stamps only once that is. T was committed, by an election's entry, but never decided, and a cold start may undo such a commit.

**The fix.** From format 7, each stamp says how far its leader knew the log to be decided, and `known_from_log` reads that. Only a commit in the stamp's own term raises what a replica knows, so the fact is passed on and never inferred.
The index shares a number with the flag `closes_segment`, as twice the index plus the flag. An index of zero is then the very byte that formats 4 to 6 store, so there is one type, and a leader writes zero until the upgrade is applied. It costs about four bytes an entry.
The index is absolute, and not a distance, so that an entry which merely copies its predecessor's, as that of `resume-log` does, still tells the truth.

A stamp of an earlier format keeps the sound half of the old rule: its leader had at most 24 entries in flight, so the one 24 before it is decided if it is of the same epoch. Without that, a follower that is far behind in such a log could archive nothing.

| other option | why not |
| --- | --- |
| Go by the marks alone | It would refill a real disk that is the last witness of a loss |
| Keep only the rule of 24 entries, and store nothing | It is sound, but a quiet log has 20 entries a second, so a disk would be no witness of its last 1.2 s, nor of any short epoch |
| A field of its own | Every checkpoint, segment and base would need a frozen form, and their decoders a version |

**The model** had the same shortcut. Its stamps now say what is decided, and a second promise is that the latest leader has all that any disk shows. With the guess put back, it finds the sequence in 13 steps, and **three replicas and one bad disk are enough**: the successor's own disk can hold the revived tail.
With every fault, that search took 5.3 million states, and the proof of the fix had not ended after three minutes. So the test lets disks change only while all replicas are down.

**Which tests show it.** `a_disk_whose_revived_tail_nobody_was_told_of_is_not_turned_away`, which failed before, and the model's `a_disk_is_turned_away_only_if_what_is_decided_is_guessed`.
The reading's longer sequence, in which T is marked before it is outvoted, has not been staged. It rested on the same guess, since a commit by an election's entry now decides nothing.
