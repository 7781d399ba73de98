# 5092: a waiting feed made the restore fail

**Who found it.** A model-run test against real third-party software.

**How it showed.** The feed went on once the keys were back, and made its triggers. The restore then stopped at those, before its grants.

**The cause.** Missing triggers were its sign of an earlier release's tables, and a restore makes triggers last.

**The fix.** The sign is now their function, which a restore makes first.

**Which test shows it.** The script 5092.
