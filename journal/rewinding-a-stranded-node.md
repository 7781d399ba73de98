# Rewinding a stranded node

Nothing was built: a stranded node still waits, and [4496](bugs/4496-resume-log-on-a-new-store-strands-a-member-on-a-new-disk.md), [4497](bugs/4497-resume-log-on-a-new-store-and-an-old-disk-strands-all-members.md) and [942](bugs/942-a-member-waits-after-a-resumption.md) stay open. This entry says why the planned rule is not safe as it stood, and what looks better.
All of it is a model's reading of the code, and no figure was measured.

## The problem

The log is resumed from before every state that a member has. Its store has read on into the history that was given up, and the object store is lost. The plan was that the node rewinds its books by the history that serves exact reads, and withdraws its own consent.

## What stands in the way

Holdings, contracts and lots can be rewound, since `pool::holding_at` already reads them as of any offset. But they are a few of over a hundred tables, and the rest keep no history.

- **Offers carry how much has settled.** If the rows are dropped, and both sides give a partly settled offer again as the freeze tells them to, it matches afresh for its whole quantity. In 4497 every member is stranded, so both sides have forgotten. If the rows are kept, they count parts that were undone.
- **Twins would differ.** One may have an earlier store, and keep its instructions, while the other drops them. They then vote differently. So the withdrawal must go through the log, and must not count once the other twin has traded on.
- **The registry** may have changed in the lost time, and with it the numbers under which updates store names.
- **A holding's last offset** names it in reconciliation, and is not in its history once that has been pruned.

## The options

| option | outcome |
| --- | --- |
| Rewind the books, and drop all else | Can settle a part twice, as above |
| Keep every earlier state | It keeps every file that a merge has replaced. A node on a new disk has none |
| Keep a backup for each absent sequencer | It would end 4496 alone |
| **With each flush, store the rows as they were before it** | Exact, the same at both twins, and in the backups. It would replace `earlier_stores.rs`. But each row that is written costs a read and a second row, for a week |

The last looks right, if it is made cheap. `StagedStore::flush` already lets its caller add rows, and the overlay knows which keys are new. Rows that name the offset of their making, such as updates and contracts, need no copy, since a rewind can drop them by that offset.
That leaves holdings, counters and what stays open across a flush. Whether the main job can bear those must be measured first.
