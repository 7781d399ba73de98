# Bug 1190: two uncommitted tails beside a retired replica halt the log

It was seen once, in seed 71 of `nothing_is_lost_while_replicas_that_still_run_are_retired_and_reinstated`, in a sweep of 302.
`two_uncommitted_tails_beside_a_retired_replica_do_not_halt_the_log`, in `sequencer/src/tests/put_back.rs`, builds it with no damaged disk, and failed before the fix.

**How it showed.** Of five replicas, one was retired, and the others restarted again and again. Two had a deposed leader's last entry, and two had a later term whose log ended 5 ms earlier.
A round that all four answered found no majority that would follow the later term without giving up a later time. It raised `LOG_LOST`, although only one disk had been damaged at a time.

**What causes it.** `Survey::loss_among_old_disks` counts a retired replica as unwilling, and cannot tell such tails from real disks that were put back. The quorum rule has no part in it, since all four answer.

**What was tried.** Counting the retired replica as willing cures it, and loses a commit elsewhere. Let old disks hold an election, and two real ones be put back with a commit that they have yet to mark.
The answers are then the same. The store's last note vouches for the old log, the member that read the commit is away, and the real disks are overwritten.
`two_real_disks_beside_a_retired_replica_halt_the_log_and_keep_their_last_commit` failed in that way under the trial. This entry then guessed that a cure would need the word of every member.

**How it was fixed.** The answers are not the same after all. Old disks elect in doubt, and so skip 64 terms at least. An election that skipped none belongs to the true history, and a tail of an earlier term which it passed over was never committed.
So each answer, and a leader that is being audited, names the term of such an election after its last stamp. A replica with an earlier tail counts as willing, and lets that be replaced. It is still set aside first. The test of two real disks passes as it was.
A later election can still commit such a tail, which was [bug 1381](1381-a-tail-was-passed-over-and-then-committed.md).

**What that left.** The halt stays if the election that passed the tails over was itself in doubt, since that does look like old disks. `govern resume-log` ends it.

## A doubt that has been answered

**The cause.** That election was in doubt only because one voter had heard no leader since a cold start, although the audit was long over.

**The fix.** A replica takes no notice of a peer's doubt once it has been assured in a term that was skipped to after that peer's start (`consensus/rollback/doubt.rs`). The audit that the doubt asks for has then been held.

**Which test shows it.** The former expected failure is now the second case of `two_uncommitted_tails_beside_a_retired_replica_do_not_halt_the_log`.

**What that left.** A candidate that has restarted since, or never heard that leader, cannot know that the doubt was answered.

## The fix of the rest

A cold start is now [one unanimous election](../a-cold-start-is-one-election.md), which goes on from the tails in both histories. The guess that halted is deleted, and a stamp in the log answers a doubt. `two_tails_that_an_election_in_doubt_has_passed_over_do_not_halt_the_log` failed without that.
