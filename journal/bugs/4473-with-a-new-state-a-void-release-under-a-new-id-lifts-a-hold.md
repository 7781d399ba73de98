# 4473: with a new state, a void release under a new id lifts a hold

**Who found it.** A model's reading of the fix of bug 3945, which leaves it.

**How it showed.** After `resume-log`, a gateway that has also lost its state takes a void release under a new id for a new one.

**Why it stays.** No fix exists. A bank that means to lift the hold sends the same bytes to the same empty state and the same ledger, and must be obeyed.

**Which test shows it.** Its script, which is expected to fail.
