# Bug 780: four replicas of five waited for a witness

It was found in a second reading of [134](134-a-suspended-follower-takes-itself-to-be-in-touch.md).

**How it showed.** On the cores. Two followers of five were suspended for a second, and the leader died. One participant was away. Though four replicas were then up, none was elected.

**What caused it.** An election with a voter that is out of touch needs no witness if it has one voter more than a majority. But the candidate counted only the pre-votes that it had held back. The two that had run on had the longest logs,
and were in touch with each other, so each got to three. The object store used to hide that, but since [135](135-a-snapshot-that-no-witness-contradicts.md) it does not vouch after lost time.

**How it was fixed.** Every pre-vote counts, on the terms that held for those that wait: it is recent, and the two have heard each other since the wait began (`voted_at`, in `replica/candidacy.rs`).

**Which test shows it.** `four_replicas_of_five_need_no_witness_though_two_are_in_touch_and_two_are_not`, in `sequencer/src/tests/reverted.rs`, fails without the fix.

**What it cost.** Nothing.

**A second reader** tried to have a pre-vote count from before the wait, a commit, a survey or a break in the contact, by reading, and could not. One that is a second on its way counts as of its arrival, as it did before, which is a case of [135](135-a-snapshot-that-no-witness-contradicts.md). The test was seen to fail with the fix taken out.
