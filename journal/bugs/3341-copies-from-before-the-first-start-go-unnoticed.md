# 3341: copies from before a ledger's first start go unnoticed

**This bug is open.** It is what the fix of [2090](2090-copies-from-before-a-restart-went-unnoticed.md) left.

**How it shows.** A trade commits in a ledger's very first second, all die within that second, and most sequencers come back on their disks as `init` left them. They go on, unless a member that has read the commit is up.

**What was tried.** The rule of 2090 was applied to the first start once more, in `awaits_first_note` and `time_since_restart`. The test below then passed, and so did the storm and the simulator's seed that had failed the first time.
The code had changed in between, so those two may draw other runs, and their failures remain untraced. The change moves the timing of every seeded test, which there was no time to check, so it was not kept.

**Which test shows it.** `copies_from_before_the_very_first_start_are_noticed_too` is expected to fail.
