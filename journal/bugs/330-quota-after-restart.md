# Bug 330: a restart of the sequencers refilled every quota

**How it showed.** A member used up its quota, and others traded until what it had sent had left the sequencers' disks. After a rolling restart it had its whole burst again.

**The cause.** The buckets were stored only in the file `base`. A discard rewrites that only after an election or a change to the registry, and otherwise writes a small file that says where the log now begins.

**The fix.** That small file holds the buckets too.

**The test.** `a_quota_stays_used_up_after_a_restart_even_if_what_used_it_has_left_the_disks` fails without the fix. The script `330-quota-forgotten-after-restart.py` now holds.

**The cost.** The format of the files `start-0` and `start-1` has changed, and each is larger by some tens of bytes for each member.
