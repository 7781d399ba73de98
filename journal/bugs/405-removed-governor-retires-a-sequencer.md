# Bug 405: a removed governor retired a sequencer

**How it showed.** A replica was down while the governor was replaced. The removed governor gave it an order to retire a healthy replica, which halted the ledger
(`checks/breaches/405-removed-governor-retires-a-sequencer.py`).

**What caused it.** The replica judged the order by its own log, and the others took it from that replica unchecked.

**How it was fixed.** A replica that would take such an order first sends it, with its signatures, to all the others but its subject. It acts only when all have answered within 2 s, and none objects whose log is as late
as its own. That works on a halted log, and an empty disk has no objection. Letting each peer check an order that had already been taken would have left the stale replica with a retirement that nobody else had.

**Which test shows it.** `a_replica_that_has_missed_a_change_of_governors_lets_only_the_present_ones_retire_another`, in the sequencer's crate. It failed before the fix, and the script now holds.

**What it cost.** An order has no effect unless all four other replicas answer. The command has always failed without them, but the order used to take effect anyway. Replicas have a new message.
