# 3734: Java's `toString` shows a memo

**This bug is open.** An independent, model-run reading of the manual found a warning in place of a safe default.

**The cause.** The Java client's messages are protobuf's generated classes. In version 4.36.2 their `toString` is final, so no generated or inserted code can replace it.

**What was tried.** With `debug_redact` on the field, `toString` still printed the memo. Hiding the field from `getAllFields` was rejected, since JSON and `equals` use that too, and would lose memos in silence. What remains is a class of our own for every message that can hold a leg, which would break every Java program.

**Which test shows it.** The script `3734-javas-to-string-shows-a-memo.py`.
