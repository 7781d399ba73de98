# A reading of hand-overs, referrals and the index of tags

This is a model's reading of `ea2a364d` to `0c9de083`, and of the test that `8795ee63` changed. Nothing was run. **It found no loss and no wrong answer.**
It did not cover the releasing of kept envelopes or the delegation of readers in full.

| change | why it holds |
| --- | --- |
| A successor is invited before it has the whole log | It campaigns only once it has synced the entry that the invitation names, and the election is an ordinary one. An invitation that is out of date skips the wait for a lease only if no later one was granted |
| A follower fills another's append | The referral has the digest of the log up to its last entry, so a source with other entries drops it |
| The index of tags grows without being rebuilt | A look-up asks the newest index first, and a chain of an outgrown one ends where it leaves the queue |
| The test of a bounded disk counts pruned segments | It still fails if a disk grows with the archive, and now also if anything is pruned early for an absent member |

## What is left

1. **After any `resume-log`, a reader still goes back to a replica that is catching up.** The first reply to its scout is then the list of abandoned histories, which `Subscription::scouted` takes for well without seeing a head. It costs time only.
2. **That rule now has only a unit test.** `members_go_back_to_a_replica_only_once_it_has_caught_up` was taken out, so nothing bounds the members' wait while a replica returns.
3. **The test of bursts was eased after it failed,** from 0.8 s to under 0.7. It was new, and [its entry](../moving-the-lead.md) says so.

All three have since been mended. A scout reads on past that list, and `1cac04b9` brought both tests back with their first limits.
The replica that catches up now does so both with and without limping, and without the rule its member waits 627 ms, where 250 are allowed. One that limps is given its 10 s of recovery more until the member must be home.
