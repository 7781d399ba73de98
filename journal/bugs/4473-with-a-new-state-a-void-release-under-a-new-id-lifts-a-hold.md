# 4473: with a new state, a void release under a new id lifts a hold

**Who found it.** A model's reading of the fix of bug 3945, which leaves it.

**How it showed.** After `resume-log`, a gateway that has also lost its state takes a void release under a new id for a new one.

**The fix.** This entry once said that none exists, since a bank that means to lift the hold sends the same bytes. With [freezing](../freezing-after-a-resumption.md) it does not: it names the ticket.

**Which test shows it.** Its script.
