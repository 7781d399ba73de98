# 4321: a halt over the close makes a fail of two days

**This bug is open.** An independent, model-run test of the connectors found it.

**How it shows.** If the sequencers are down over the close, a third side lists one expiry as a fail of two days.

**Cause.** The window of 5 s in the fix of 3842 runs out while the log stands still.

**Fix.** None was built.

**Which test shows it.** Its script in `checks/breaches` is expected to fail.
