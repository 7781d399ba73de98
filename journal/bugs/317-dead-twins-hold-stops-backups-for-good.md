# Bug 317: a dead twin's hold never lapsed once backups failed

**How it showed.** A twin's long restore let the member's folder fill with old backups. The twin was then stopped, but its hold stayed, nothing was deleted, and no backup was taken again.

**What caused it.** Each failed turn made the replica forget how old the holds were, on the ground that twins cannot renew them while the store is away.

**How it was fixed.** The ages are forgotten only if the holds or the label cannot be read. After a failure, 3 s at most are added to them, since the store may have been away for the rest of the time.
On a full share a live twin cannot renew either, so the replica then tries to store an empty object itself. While that fails, holds age ten times more slowly.

**Which tests show it.** `a_dead_twins_hold_lapses_while_backups_fail_and_later_if_no_hold_could_be_renewed`. `a_hold_outlasts_failing_backups_if_it_is_renewed_or_the_store_was_away` guards the other side. The first failed without the fix.

**What it cost.** Three more requests for each failed turn while a twin has a hold. On a share that takes no empty object, a live twin's restore that lasts over five minutes may have to begin again, from a later backup.
