# 10608: a coupon that pays later stops all pruning

**It is open, and no fix has been tried.**

**Who found it.** An independent test of the limits.

**How it shows.** From a coupon's record time until it is filed, its issuer's node prunes nothing, and raises no alarm.

**The cause.** The register is read from history, so it holds the node's one horizon.

**A likely remedy.** Store the register at the record time.

**Which test shows it.** Its script, which is expected to fail.
