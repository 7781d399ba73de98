# 3427: a new state repeats the last release's statements under new ids

**Who found it.** An independent, model-run test of the fixes to the gateway.

**How it showed.** A gateway of format 5 sent a day's statements. A new state repeated them with `PssblDplct`, but under other ids.

**The cause.** Format 5 hashed the end of a batch of its stream into those ids.

**Why it stood.** That offset depended on timing, and neither the ledger nor any state has kept it, so the ids cannot be given again. Leaving out the closes before `govern upgrade` would lose statements that were never sent (3024), and would not help if the old gateway ran after it (argued).

**Why no fix exists.** Two runs of the old gateway over one ledger give one statement different ids if their batches end differently. A new state has the same input after both, so it cannot repeat both.

**The fix.** The ids still cannot be given again, so [a new state repeats nothing from before the upgrade](../the-ledger-keeps-what-the-gateway-needs.md#what-earlier-releases-left), and sends `GAPS`.

**Which test shows it.** Its script, which now begins under format 6.
