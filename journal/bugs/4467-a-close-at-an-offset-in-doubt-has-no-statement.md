# 4467: a close at an offset in doubt has no statement

**Who found it.** A model's reading of the fix of bug 2414, which leaves it.

**How it showed.** After a fork with a slow clock, a day whose close both histories may have used has no statement.

**Why it stays.** The node refuses an exact read there. Adding the stream's movements to the balances at the last shared offset should give the close, so a fix probably exists. No fix has been attempted.

**Which test shows it.** Its script, which is expected to fail.
