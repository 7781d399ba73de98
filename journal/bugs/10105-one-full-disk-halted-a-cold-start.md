# 10105: one full disk halted a cold start

**Who found it.** An independent, model-run test of the log.

**How it showed.** All stopped at once, and the leader alone had the last entry. Its disk was full when it came back. Three sound sequencers waited "for a leader to supply entries".

**The cause.** The ballot makes the latest stamp everybody's floor. Only a leader handed entries on, and a replica that cannot write does not campaign.

**The fix.** A voter that has been without a leader for a second asks the others for what follows its own last stamp, up to the ballot's. It then adds the ballot's entry, and can be elected.
A leader of the ballot's term would have sent it the same, and `models::ballots` has the step as `HandOn`.

**Not chosen.** To leave that replica's stamp out of the ballot could lose a commit, since the other disks that had it may be old copies.

**What it costs.** One more message between replicas. Such a start takes a second longer than an ordinary one.

**Which tests show it.** `a_replica_whose_disk_is_full_hands_on_the_last_entries_that_it_alone_has` failed without the fix. So did the script.
