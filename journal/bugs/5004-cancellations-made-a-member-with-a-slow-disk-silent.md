# 5004: cancellations made a member with a slow disk silent

**Who found it.** An independent, model-run test.

**How it showed.** A sync took a second at one member. With five cancellations a second there, many payments to it were turned away with `NODE_SILENT`.

**The cause.** The node synced its journal of retractions within its core's step, so each cancellation or hold stopped its votes for one sync.

**The fix.** With [freezing](../freezing-after-a-resumption.md), that journal is gone.

**Which test shows it.** Its script.
