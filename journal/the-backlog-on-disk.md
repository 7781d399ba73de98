# The archive's backlog waits on disk

**The problem (bug 985).** A sequencer lets go of a segment only once the archive has it, and held every such segment in memory as well as on disk. So the backlog was bounded at 1 GiB,
and 67 s without the object store stopped all trades at the peak, beside disks that were nearly empty.

| option | verdict |
| --- | --- |
| Raise the bound | Argued. An hour at the peak is 60 GB of memory on each replica |
| Map the files into memory | Argued. It needs `unsafe`, a bad sector would be a signal, and a page fault would stall the loop where the simulator cannot see it |
| Treat a local spool as the archive | Argued. A replica with an empty disk would get a snapshot and not the backlog, so each wipe would lose one copy of it |
| **Page segments out, and read them back on demand** | Chosen |

**How it works.** An entry that is paged out keeps its stamp and one byte that is no record. Everything that searches the log by stamp works unchanged, and an outline cannot be mistaken for an empty entry.
The first plan kept ranges of cold indices beside the log, which every truncation would have had to mend. Changes to the registry and the last 48 entries stay whole.
Four things need a whole segment: a reader, a follower, an upload, and the replay after a start. Each says so and waits, and the core asks its shell for one file at a time. A replica that cannot read one back ends, and its next start repairs the damage.

The bound is now the least of `backlog_bytes`, three fifths of the disk's room, and four million entries. The alarm divides what is left by the pace of the last minute.

**What was measured.** With the store away, on four cores of a busy machine, a sequencer's resident memory rose to 440 MB and stayed there while 1,176 MB of log piled up. Payments went on throughout.
The simulator's small retention settings make most of its runs page.

**What went wrong.** `a_leader_that_alone_lacks_the_object_store_hands_over_before_it_refuses_work` failed. A follower uploads only after waiting 3 s for the leader, and paging had cut each of its uploads to eight segments,
so it never caught up. It now goes on without waiting again after an upload that was cut short.

**What it costs.** A start reads the backlog twice, once to check it and once to apply it. A ledger that was set up before keeps the `backlog_bytes` in its files until an operator raises it.
