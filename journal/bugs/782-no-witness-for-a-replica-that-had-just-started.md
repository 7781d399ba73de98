# Bug 782: nobody could vouch for two replicas that had just started

It was found in a second reading of [135](135-a-snapshot-that-no-witness-contradicts.md) and [136](136-one-snapshot-halts-the-log.md).

**How it showed.** On the cores. All three replicas were started again. Before the election one died, and another's clock was set ahead, as it may be after a boot. Ordering halted, though the object store and every participant were up.
The two said that they waited for every participant's nodes.

**What caused it.** The store does not vouch after lost time. The members could vouch only for a candidate that had applied the whole registry, and one that has started applies nothing until there is a leader.

**How it was fixed.** The candidate reads who the participants are from its whole log, applied or not (`latest_policy`, in `replica/candidacy.rs`). That is the registry which it would have as the leader.

**Which test shows it.** `two_replicas_that_have_just_started_hear_the_participants_after_a_clock_has_jumped`, in `sequencer/src/tests/reverted.rs`, fails without the fix. It also checks that the two wait while a participant is away.

**What it cost.** A candidate that waits goes through the stamps of its unapplied entries in each turn.

**A second reader** found no fault, by reading. An entry that is never committed can add members that must vouch, and takes none away. The test was seen to fail with the fix taken out.
