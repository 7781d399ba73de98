# 9404: the scrub of a growing backup never came round

**Who found it.** The seed 180241000184 at `fa567a03`. A part of a backup was altered 8 s into the run, and its node had not noticed 46 s later.

**The cause.** A node reads two parts back with each backup, by their place in the catalog, first to last. New parts join at the end. While each backup adds two or more, the round never ends, and no older part is read again.
In the seed one round took 50 s. Nothing was lost, but rot could have gone unseen for as long as a node was busy, and been met only by a restore.

**The fix.** The scrub goes backwards, so a round is no longer than the catalog was when it began.

**Which test shows it.** `an_altered_part_is_found_although_each_backup_adds_more_than_the_scrub_reads`.

**What is left.** The seed still fails with the fix. Its node takes about four backups a second, and so reads eight of its several hundred tiny parts, while the simulator allows 30 s to find damage.
So one round probably outlasts that bound, which the manual does not promise. That was not confirmed by a longer run.
