# Bug 1420: a member sat out its longest patience, and then paused as well

**How it showed.** At `9b7701c5`, the simulator's seed 1000000126 failed because a trade met a silent node, more than 5 s after the last fault. It cost time, and no answer was wrong.

**What caused it.** A print of each member's route at every dial and close gave this story, for a member that had flapped five times.

| second | event |
| --- | --- |
| 23.72 | Its outbox dials replica 2, which has no leader to name. |
| 23.99 | That replica crashes, and the member gets no reset. The faults end at 24.00. |
| 25.50 | Replica 2 leads again. |
| 26.92 | The member gives up the dead connection, after its longest patience of 3.2 s. |
| 27.03 | Replica 0 redirects it within 14 ms. That counts as a flap, and it draws a pause of 1.9 s. |
| 29.02 | It may dial the leader at last. The run fails at 29.04. |

[The damping of flaps](988-a-storm-of-reconnections.md) lengthens both the patience and the pause, and nothing bounded their sum of up to 5.3 s.
The fix of [bug 1193](1193-pauses-after-prompt-connections.md) meant to spare prompt connections, but an answer's time includes the unanswered connections before it.
A connection that answers slowly and then falls silent paid both as well. The first guess was the member whose keys had just been changed twice, and that was wrong.

**How it was fixed.** The longest silence that a member has just sat out counts against its pause, so that the two never exceed 3.2 s together. The check and its 5 s are unchanged.

| option | verdict |
| --- | --- |
| allow more than 5 s (argued) | The check is right. The ledger had been well for 3.5 s. |
| time only the connection that answers (argued) | It misses the connection that answers and then falls silent. It also stops counting a storm's short timeouts as flaps. |
| count the silence against the pause (built) | Chosen. Nothing changes unless one connection was silent for more than 1.1 s, and such a member already dials seldom. |

The restart of 300 participants was not timed again.

**Which tests show it.** `a_replica_that_loses_power_costs_a_member_no_more_than_its_longest_patience`, in `stream/src/route.rs`, failed with 3.7 s before the fix. The seed is in `failed-seeds.txt`.

**Other seeds with that message.** Bug 1193 has two of the four in [the reading of the quorum rule](../reviews/review-the-quorum-rule.md). The other two, and 64500000185 from [the reading of offers](../reviews/review-offers.md),
already passed before this fix, since the simulator's draws have changed. Their causes remain unproved.

**What that left.** Before the fix, three of 2,802 seeds failed (2,501 from 1000000000, and 301 from 59000000000), and after it one did. These are the other two of the three.

- Seed 1000000499 had the same message. Governance sat out 3.2 s, paused for 0.6 s, and then changed a member's keys. That ended a connection which had waited a second for the election, so that member paused for 1.6 s.
  The seed passes now, and the first of those pauses cannot recur. The second could, and did once in some 9,000 later seeds (43001460110): a change of keys counted as a flap within 4 s of a slow connection.
  The sequencer now says why it hangs up, and neither that nor a refusal of old keys is a flap. The word is a new one, since a reader that is refused twice stops for good.
  `a_member_that_has_flapped_dials_again_at_once_when_its_keys_change`, in `sequencer/src/tests/ordering.rs`, failed with 1.4 s before that.
- Seed 1000000641 failed with and without the fix. It is [bug 1460](1460-time-leapt-to-clocks-that-were-all-wrong.md).
