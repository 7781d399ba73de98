# 4224: ordering stays halted although the object store is back

**Who found it.** An independent, model-run test of the fixes to recovery.

**How it showed.** A twin was down and the store was away for 8 s, while two of four sequencers died. The store and one of them came back, and ordering stayed halted. Nothing was lost.

**The cause.** Since the narrowing of bug 1330, such a replica needs a witness. The store counts as one only if it has a note from within 3 s of the log's end.

**This is a stated limit,** by [the proof](../what-no-rule-can-tell-apart.md#4224-half-are-down-the-store-is-stale-and-a-node-is-away). It is a cost of that narrowing, and came in after `85bf3a9d`.

**An attempt that failed.** A store that answers, with no damaged note and none beyond the log, was let vouch however old its notes were. The halt went, and a confirmed commit was lost with four replicas and with six:
`a_snapshot_that_no_clock_shows_misleads_no_recent_copy_if_the_store_had_long_been_away` failed. No earlier test in `unseen.rs` or `sites.rs` noticed. It was taken back.

**Why no rule serves.** In that test the store goes away, one survivor's memory and the starter's disk are copied, a payment commits, and both are put back. The survivors, the starter and the store then hold just what they do in this halt.
Only the absent replicas and the absent node know of the payment, and either twin confirms a commit without the other. A note that the survivors wrote afterwards would only repeat their own word.

**What was mended.** The replica named the store as a witness that would do. It now says when the store cannot, and so does the manual.
Ordering goes on once the absent sequencers are back, on their own disks or empty ones, or the absent node is. The manual said that one more sequencer would do, which the new test showed to be false for six.

**Which tests show it.** Its script demands the wait, and that it ends when the node is back.
`a_replica_says_why_a_store_that_is_back_may_not_vouch_and_each_other_way_on_works` has the words and the three ways on.

**The cost.** None.

**Since format 8** [`govern vouch-for-log`](../who-vouches-after-a-restart.md#the-order) ends the wait too, and the replica names it. Before, no order did.
`an_order_lets_a_replica_rejoin_while_half_are_away_and_the_store_is_stale` and the script show it.
