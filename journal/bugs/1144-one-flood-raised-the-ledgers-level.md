# Bug 1144: one flood raised the ledger's level

**How it showed.** On a busy machine, `trades_commit_during_a_flood_of_starts` once had an honest trade held for overload.

**What caused it.** This is by reading. A member's [level](../admission-levels.md) leaves out its heaviest other sender, but the ledger's did not. A flood that reached most readers moved their median delay.

**How it was fixed.** The ledger's level rises only if readers have a line without their heaviest other senders.

**A second reading** found that this was only half a fix. Honest work that queues behind the flood is such a line, and the whole delay then counted again.
A member's delay now counts towards the ledger's only for the share of its line that is left once its heaviest other sender is cut to 64 envelopes. Leaving that sender out altogether would
halve the delay of small members, whose lines have two or three senders.

**Which test shows it.** `one_senders_flood_sheds_nobodys_trades_but_the_same_lines_from_many_do`, in `flow_control/levels.rs`. With the first fix alone, it failed for a flood with twelve honest envelopes among 500.
