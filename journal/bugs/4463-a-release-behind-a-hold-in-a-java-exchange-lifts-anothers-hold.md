# 4463: a release behind a hold in a Java exchange lifts another's hold

**Who found it.** A model's reading of the fix of bug 4300, which leaves it.

**How it showed.** If one Java exchange holds an offer and then releases it, that also lifts a hold which somebody else gave after the exchange began.

**Why it stays.** The release reads its revision only after the exchange's own hold. It would have to read one at the start, and count its own changes. No fix has been attempted.

**Which test shows it.** Its script, which is expected to fail.
