# 9403: the witness let a frozen instruction collect

**Who found it.** The seed 80050015107 at `6c8389d8`, in which a normal payment took a whole balance although instructions of high priority were pending.

**The cause.** The simulator's own. The log had been resumed, and those were still frozen. A frozen instruction is as good as on hold, since its party may have taken it back, and so collects nothing.
The witness of priorities knew of holds, dates and suspensions, but not of that.

**The fix.** It passes over one that its node shows as frozen.

**Which test shows it.** The seed, which passed with that change alone.
