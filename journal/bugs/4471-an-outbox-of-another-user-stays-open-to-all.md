# 4471: an outbox of another user stays open to all

**Who found it.** A model's reading of the fix of bug 3433, which leaves it.

**How it showed.** The gateway goes on writing to an outbox that is open to all, if another user owns it.

**Why it stays.** Only its owner can change its mode. The gateway could refuse to start, but would then take no hold or cancellation after an upgrade (argued). No fix has been attempted.

**Which test shows it.** Its script, which is expected to fail.
