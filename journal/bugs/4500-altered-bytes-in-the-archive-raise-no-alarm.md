# 4500: altered bytes in the archive raise no alarm

**Who found it.** It was left by the fix of [2003](2003-a-hole-in-the-archive-raises-no-alarm.md), and a model-run test of such remainders showed it.

**How it shows.** While a member was away, segments that it needed were overwritten with zeros, but for their first bytes. No node raised `ARCHIVE_GAP` in 30 s. The loss of an object in `kept/` was not tried.

**The cause.** The leader compares only the segments' names and sizes.

**This bug is open.** No further fix has been tried.

**Which test shows it.** Its script, which is expected to fail, and holds with `CONTROL=1`.
