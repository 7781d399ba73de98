# 4221: a second move to one host stopped the first replica

**Who found it.** An independent, model-run test of recent fixes.

**How it showed.** Both sequencers of a lost machine were moved to its replacement. The second update had the first elsewhere.

**The cause.** The fix of [3867](3867-a-move-takes-its-neighbours-along.md) let the last replica take the old machine along, although another was known at its new host.

**The fix.** A replica joins the machine of any node that is at its new host.

**Which test shows it.** The script 4221.

**What it cost.** Nothing.
