# Bug 390: under overload, instructions that were taken starve behind new ones

**This bug is open.**

**How it shows.** The cash issuer's node was overloaded. Instructions that were funded, matched and coordinated with most of their 8 s left got no attempt at all, and failed with `OVERLOADED_UNTIL_DEADLINE`.
Others that were given seconds later were taken, tried and settled. That breaks promise I29. Nothing moves wrongly, and the code that the parties are told is true.

**What causes it.** This was found from outside, so the cause is not known.

**Which test shows it.** `checks/breaches/390-taken-instructions-starve-behind-new-ones.py`. It depends on timing: it found the promise broken in one run of two, and so did its first form.
