# 8901: the decider gave up on a slow backup

**Who found it.** A model's reading of the fetcher. It was not staged.

**How it would show.** A busy node that was being restored closed its store and began again, if one block took the object store 0.5 s, or a client's read had just given up.

**The cause.** Only the core may wait for a backup without end, and the fetcher knew it by its thread. Large batches had since moved to the decider, and looks to the helpers.

**The fix.** Each thread that works for the core says so when it starts. The bookkeeper, which had been kept from such a store for this reason, now helps it too.

**Which test shows it.** None.
