# 4224: ordering stays halted although the object store is back

**Who found it.** An independent, model-run test of the fixes to recovery.

**How it showed.** A twin was down and the store was away for 8 s, while two of four sequencers died. The store and one of them came back, and ordering stayed halted. Nothing was lost.

**The cause.** Since the narrowing of bug 1330, such a replica needs a witness. The store counts as one only if it has a note from within 3 s of the log's end.

**The fix.** **This is open.** No fix has been tried.

**Which test shows it.** Its script, which is expected to fail.

**The cost.** None so far.
