# 3431: a release sent again after void lifts a later hold

**Who found it.** An independent, model-run test of the fixes to the gateway.

**How it showed.** A release and a clerk's later hold were given up. The release came again under its old id, and the trade settled.

**The cause.** The fix of 2410 forgot a void release's answer unless a hold had followed through the gateway itself.

**The fix.** At `VOID`, the releases of every offer that was last known as held or cancelled count as overruled, whoever held it.

**Which test shows it.** `a_void_release_does_not_lift_a_later_hold_from_the_api`.

**What was left.** A release under a new id still lifted the hold, as did one whose hold the gateway had not read. [3623](3623-a-void-release-lifted-a-hold-from-after-the-loss.md) replaced this fix.
