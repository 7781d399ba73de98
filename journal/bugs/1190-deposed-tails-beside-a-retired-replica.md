# Bug 1190: two uncommitted tails beside a retired replica halt the log

**This bug is open.** It was seen once, in seed 71 of `nothing_is_lost_while_replicas_that_still_run_are_retired_and_reinstated`, in a sweep of 302.
`two_uncommitted_tails_beside_a_retired_replica_do_not_halt_the_log`, in `sequencer/src/tests/put_back.rs`, builds it with no damaged disk, and is expected to fail.

**How it showed.** Of five replicas, one was retired, and the others restarted again and again. Two had a deposed leader's last entry, and two had a later term whose log ended 5 ms earlier.
A round that all four answered found no majority that would follow the later term without giving up a later time. It raised `LOG_LOST`, although only one disk had been damaged at a time.

**What causes it.** `Survey::loss_among_old_disks` counts a retired replica as unwilling, and cannot tell such tails from real disks that were put back. The quorum rule has no part in it, since all four answer.

**What was tried.** Counting the retired replica as willing cures it, and loses a commit elsewhere. Let old disks hold an election, and two real ones be put back with a commit that they have yet to mark.
The answers are then the same. The store's last note vouches for the old log, the member that read the commit is away, and the real disks are overwritten.
`two_real_disks_beside_a_retired_replica_halt_the_log_and_keep_their_last_commit` failed in that way under the trial, so the halt stays. A cure would have to wait for the word of every member.

**The remedy.** `govern resume-log` ends the halt: see `an_order_ends_a_halt_for_two_uncommitted_tails_and_loses_nothing`.
