# Bug 127: a follower kept a leader from ever ending its audit

The fix of [171](171-a-disk-put-back-lost-its-last-commits.md) caused it.

**How it showed.** On the cores, all three replicas lost power while one had a deposed leader's last entries. The new leader died for good while it waited for a witness. The other two then halted for good, with no alarm.
They also halted so if two real disks were put back beside an old one that had held an election.

**What caused it.** A follower refused entries from a leader in doubt if that leader's commit index had passed the place where their logs differ. That was meant to show that the leader has a majority without the follower, but the index outlasts
an election. The next leader could commit nothing, and an audit needs a commit.

**How it was fixed.** A leader in doubt says where its log ends, and a follower refuses it just if its own log ends later. A deposed leader's entries are earlier than any of its successor's, so they go at once, unless the successor had stamped none. Two cases are left in which the leader needs such a follower:

- Most replicas end later than the log that Raft would elect. The restart rule sees that, and halts with `LOG_LOST`. `resume-log` then keeps those entries.
- The replicas that would make its majority are away. The follower gives way after 2 s, if the object store vouches for the leader's log and no member that has connected has read further. Otherwise the log waits for those replicas.

**Which tests show it.** `a_follower_with_uncommitted_entries_does_not_keep_a_leader_from_ending_its_audit` and `real_disks_that_outnumber_an_old_leader_halt_the_log_and_keep_their_last_commit`, in `sequencer/src/tests/put_back.rs`, failed before the fix.
The storm in `survivors.rs` kills a minority for good amid ordinary faults. It halted in 1 of 600 seeds before the fix, and in none of 3,200 after it.

**What it cost.** A leader's messages are eight bytes longer during an audit.

**A second reading** found nothing. A storm of ordinary faults with one disaster, on 1,600 seeds, left no leader in an audit that could not end while a witness was there.

**Since then** a cold start has become [one unanimous election](../a-cold-start-is-one-election.md), which keeps such entries with no halt. The second test is now `real_disks_that_outnumber_an_old_leader_keep_their_last_commit`.
