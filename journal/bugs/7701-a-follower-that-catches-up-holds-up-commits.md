# Bug 7701: a follower that catches up holds up commits

**How it showed.** On 20 machines, the three seconds after a site came back were worse than its loss. In simulated time, with a link that the log half fills, commits then took up to 691 ms. Whether the two have one cause is not known.

**The cause.** Each follower that is behind had the full window of 64 appends. Two of those are 32 MB, which every new entry queued behind on the leader's link.

**The fix.** Such a follower begins with four appends. That grows by half every 200 ms until it gains on the log by a quarter, so no rate or distance need be known. If the log has stopped for it, it has the full window.
A snapshot is still sent as fast as TCP goes.

**Which test shows it.** `a_site_that_comes_back_catches_up_without_holding_up_commits`, which failed without the fix.
