# 2041: `govern upgrade` went ahead past sequencers that did not answer

**Who found it.** [The entry on upgrades](../upgrades.md) admitted it, and the manual had a warning in place of a fix.

**How it showed.** With a sequencer down, or its health port out of reach, the command put the new format in force. If that replica ran the older build, it stopped there, and there is no way back.

**The cause.** The check asked whether a needed node was known to be behind, and not whether it was known to be ready.

**The fix.** Every sequencer and one mediator must answer with the new format. A retired replica counts too, since it may be reinstated. `status` also advises `UPGRADE_PENDING` while nodes run a newer build than the format in force.

**Which test shows it.** `the_upgrade_waits_for_every_sequencer_and_a_mediator_and_status_asks_for_it`.

**What it cost.** A ledger with a dead sequencer must replace it before it can upgrade.
