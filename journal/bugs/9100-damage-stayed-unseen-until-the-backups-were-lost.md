# 9100: damage stayed unseen until the backups were lost

**Who found it.** The short form of the outside check, which hung in CI, and again at once by hand.

**How it showed.** One episode flips bits in a participant's files, and a later one replaces the object store with an empty one. The node had run for 113 s on the damaged table. It met the damage only when it uploaded that table again, and by then no backup had those rows.
It waited for one, rightly, and the check waited for it.

**The cause.** Nothing read a participant's own disk back. Backups and the archive had their patrols, but the store's blocks were checked only when a rule, a client or a merge wanted them.
Format 6 had the same gap. The check probably passed there because more look-ups reached the tables, which filters now spare.
Two losses at once are beyond the fault model. But without a patrol, two that are months apart count as that too.

**The fix.** The merger reads about 4 MiB of tables back each second, in rounds: one from each start, and then one an hour after the last. A round has only the tables that there were when it began, since a busy node writes faster than that.
The check is unchanged.

**Which tests show it.** `damage_that_nobody_reads_is_mended_while_a_backup_still_has_the_rows`, and the store's `a_patrol_reaches_every_table…`.
