# 4040: `status` on a bundle lost a moved sequencer

**Who found it.** An independent, model-run test of the operator's tools.

**How it showed.** After a move, `status` on every other machine said `NODE_DOWN` for good, and `NO_LEADER` once that replica led.

**The cause.** It went by the bundle's `cluster.toml`, which no step of a move updates.

**The fix.** A sequencer's health says which replica it is, and where it has the others. On a bundle, `status` looks there for one that is not ready. No peer knows a health port's number, so for a new one `update-bundle` takes the move's update.

**Which tests show it.** `status_on_another_machine_finds_a_sequencer_that_has_moved`, and the script 4040.

**What it cost.** Two more fields in `/healthz`. No format changed.
