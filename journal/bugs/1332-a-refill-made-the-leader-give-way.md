# Bug 1332: a refill made the leader give way

**How it showed.** On separate machines at the peak, six sequencers lost a site, and a survivor was then wiped. Commits stopped for 6.4 s, of which the empty replica spent 4.4 s waiting for entries. The logs showed three elections in that time, and a fourth just after.
The loss of the site had itself been followed by a needless second election, 0.3 s after the first.

**What caused it.** A leader is judged by the slowest link that a majority needs. With four left, that is the link which carries the refill, so the leader found that it limped, and handed over. Each attempt ended its term, and with it the refill.
The first guess had been that the refill was slow. After the site's loss, the new leader's links were late in the same way, probably from what they had to catch up on.

**How it was fixed.** A leader does not hand over until it has committed in its term, and its links are not judged until a second after that. One whose entries reach nobody still steps down.

**Which test shows it.** `commits_resume_as_soon_as_an_empty_survivor_is_refilled_and_the_lead_then_stays`, in `sequencer/src/tests/sites.rs`, failed before the fix. The run on separate machines has not been repeated.

**What is left.** While the object store hangs, such an election gives it a second to object. That second stays, since the store is the last guard against [an unseen snapshot](1330-a-snapshot-misled-an-empty-disk.md#what-that-left).

**On real processes.** One `bench --sequencers 6 --sites 3 --scale 0.08 --down 2`, in a development build on four busy cores, froze the leader's site. A follower was then killed for 0.5 s, and later the leader was wiped.
Commits stopped for 1.6 s and 1.9 s, the half second included, with one change of leader each. Every guarantee held. The store of such a run is never lost.
