# 3735: a backlog that exceeds the store's room stops trades

The archive now skips a backlog that the store has no room for, once backups cover it, and goes on from a fresh checkpoint.

**How it showed.** The object store was away until the backlog was full, and came back with less room than that. Trades stopped for good, although every member was up and had a new backup. It is what [602](602-a-full-archive-stayed-full.md) left.

**The cause.** The archive keeps all that follows a member's anchor, which is its newest backup within the archive. No backup is stored during an outage, so the next anchor lies beyond the whole backlog.

| option | verdict |
| --- | --- |
| Members keep backups through the outage, and store them afterwards | Each would need disk for several copies of its store, for as long as the outage lasts |
| Always skip after an outage | The archive would wait for every member's backup first, and give up its second copy of the envelopes although there is room |
| Members report the backup that they have pinned next, and the archive goes on from there | Those lie up to a backup interval apart, which at the peak is far more than a full store has room for |
| **Skip as a last resort** | Chosen. Once new work is refused, the log goes quiet, so one segment's room is enough |

**The fix** (`archive/skipping.rs`). As each segment closes, the leader notes whether the backups that were reported until then cover all before it, or all before the one that has just closed. Those backups cannot be later than that end.
If the store is there, takes no segment, and new work is being refused, it stores that last segment if it is needed, then the checkpoint, then the marker of pruning, and only then deletes. It takes the room from the archive's reserve.
So at any moment the log can go on from the archive's end, with a backup for every member. The members' anchors then move, and what was kept for them goes.

A first version demanded that backups cover the last segment too. By reading, a mark of overload reaches every member each second, and would have kept that from ever holding.

**What it costs.** New work is refused until the next segment closes, which is 30 s at most by default. A member whose newest backup is damaged just then cannot fall back on an older one. A member that is down still holds the backlog, since it needs it.

**Which tests show it.** Its script, and `a_backlog_that_the_store_has_no_room_for_is_skipped_once_backups_cover_it`, which failed without the fix. That also resumes the log from the fresh checkpoint, and checks that nothing is skipped for a member that is away.
