# 3734: Java's `toString` shows a memo

**Who found it.** An independent, model-run reading of the manual found a warning in place of a safe default.

**The cause.** The Java client's messages are protobuf's generated classes. In version 4.36.2 their `toString` is final, so no generated or inserted code can replace it.

**What was tried.** With `debug_redact` on the field, `toString` still printed the memo. Hiding the field from `getAllFields` was rejected, since JSON and `equals` use that too, and would lose memos in silence. A class of our own for every message that can hold a leg would break every Java program.

**The fix.** The build overrides `getAllFields` of a leg and of its builder. That hides the memo only if protobuf's `toString` is on the stack.

**Which test shows it.** `MemosTest`, which was written with the fix. The script showed the bug until then.

**What it cost.** One more Maven plugin, and a walk of the stack when a leg with a memo is read by reflection.
