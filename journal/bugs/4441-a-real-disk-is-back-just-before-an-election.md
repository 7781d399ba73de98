# 4441: a real disk that is back just before old ones elect is outvoted

It is what the fix of [1530](1530-a-real-disk-was-outvoted-by-old-ones.md) left.

**Who found it.** The simulator's seed 155005029011, at `d7d9b03d`. It was then staged on the cores, and not on real processes.

**How it shows.** Four sequencers start on old disks, and one real disk is put back 50 to 250 ms later. The log goes on without its last commit, which the store had missed and whose reader is away. From 300 ms on the commit is kept.

**The cause,** by a trace of the seed. The old disks take their floor before the real one is back. That one then finds its own log the greatest, and so declares no loss. The other three elect a leader without it, and nobody asks again.

**The fix.** A cold start is now [one unanimous election](../a-cold-start-is-one-election.md), which any restart before the first stamp begins again. Asking the others again, as this entry first proposed, would have been a sixth guess.

**Which test shows it.** `so_does_one_that_is_put_back_just_before_the_old_ones_elect_a_leader` failed without the fix. It now also demands that no operator is needed.
