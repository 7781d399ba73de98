# Bug 341: a resumed log did not reach the replicas with old disks

**How it showed.** `a_disaster_loses_just_what_follows_the_offset_that_an_operator_is_told` draws random disasters, with real disks that are put back. In three of its first 301 seeds a replica with an old disk ended with
`LOG_FORKED` after `resume-log`. In a few more, the log halted again just after the order.

**What caused it.** The old disks had held an election in a term that the real log had used too. Its entry had the id of another there, so Raft took the two logs for the same. And the chosen replica reported the
resumption before that was on its disk, when it took the place of an entry that was.

**How it was fixed.** A replica that is to follow a resumed log first forgets what it held to be committed, and drops the elections at the end of its log. The chosen replica reports the resumption only once it is synced.

**Which tests show it.** `old_disks_that_have_committed_a_deposed_leaders_entries_follow_the_real_one` and `a_real_disk_that_is_slow_to_take_the_order_is_not_overtaken_by_old_ones`, in the sequencer's crate. Both failed before the fix.

**What it cost.** After a resumption, each replica applies the log that it has at hand once more.
