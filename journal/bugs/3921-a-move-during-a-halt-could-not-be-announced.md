# 3921: a move during a halt could not be announced while another sequencer was away

**Who found it.** An independent test of recovery.

**How it showed.** Two of four were lost. One was moved during the halt, and the other retired. The move's announcement was then refused with `NOT_READY`.

**The cause.** Since [3640](3640-two-sequencers-moved-during-a-halt-never-met.md), `cluster.toml` has the new place at once. So the command found the replica ready, took this for the move of a running one, and asked for all the others.

**The fix.** If the records have that place and the replica's key answers there, only the announcement is left. It is then made whoever else is away, and the replica is not started again unless it can be spared.

**Which test shows it.** `a_move_that_ends_a_halt_is_announced_while_a_retired_sequencer_is_away` failed with `NOT_READY` without the fix.

**What it cost.** One more handshake in the command.
