# 3861: `found` began a ledger that had run again

**Who found it.** An independent, model-run comparison of the manual with that of format 4, which found a warning in place of a fix.

**How it showed.** With every sequencer down, `found` gave empty disks the first entries of the log again. Only the checks for old disks then stood between that and a second ledger.

**The cause.** It asked only whether a sequencer was ready.

**The fix.** It also refuses if any member that answers has read the log, or if the archive has a leader's note. It cannot demand an answer, since at a real founding no node runs, and nor does an object server.
Where nothing answers, a founded disk is an old copy like any other, with the limits of [2353](2353-a-store-that-was-away-vouches-for-old-disks.md) and [3341](3341-copies-from-before-the-first-start-go-unnoticed.md).

**Which tests show it.** The script 3861 tries each witness alone, and both failed without the fix.

**What it cost.** `found` waits up to 10 s for an object store that does not answer.
