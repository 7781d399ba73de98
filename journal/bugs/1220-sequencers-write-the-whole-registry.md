# Bug 1220: sequencers write the whole registry

With the directory stored by the row, the script of [bug 993](993-a-large-registry-stalled-trades.md) still saw commits stop for 0.6 s. I first took that for the busy machine.
But in twelve changes in a row, the first had a gap of 732 ms and no other more than 60.

A change closes the log's first segment, and each replica then makes its reserve, which is twice the size of the registry. All wrote some 58 MB at the same entry.
The first reserve now grows by 1 MiB with each write. One that has been spent, or that an earlier run has left, is still refilled at once, so that no entry takes its room.

**Two siblings** were found by reading, and fixed later.

*The archive stored the whole registry as one object after each change*, and read it back every ten seconds of a busy log. `govern` waited 0.55 s for those 45 MB, and now waits about 0.14 s.
From format 5 on the registry is a chain of pieces of 4 MiB, of which only the last is stored again. Each names the one before it. Finding that by a listing would have needed no new field, but could have picked a piece of an abandoned history.
One piece is read back every ten seconds, so damage among a million instruments can now go unseen for two minutes. `a_change_stores_only_the_last_piece_of_a_large_registry_and_every_piece_is_mended` fails with a single piece.

*A replica wrote its whole base when it discarded a segment with a change*, on the thread that syncs the log. All replicas do that at about one entry. This stall was never timed.

| option | verdict |
| --- | --- |
| Keep the registry in files of its own, as the archive does (argued). | It writes least, but recovery, quarantine and snapshots would each gain cases. |
| Write the base on another thread (argued). | The simulator could not crash it at every step. |
| Write 1 MiB of it with each write of the log, and rename it when it is whole (built). | Chosen. No stored form changes. Any failure ends the discard at once, since the disk may be full. |

`no_write_waits_for_a_large_base_and_a_loss_of_power_leaves_the_old_one_or_the_new` fails without the slices. The simulator's registries are too small for either path.
