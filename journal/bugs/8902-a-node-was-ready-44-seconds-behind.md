# 8902: a node was ready 44 s behind the log

**How it showed.** [On machines](../a-twin-comes-back.md), a wiped twin said `ready` while it was 44 s behind, and one that had lost power while it was 29 s behind. An operator who restarts twins in turn would then have stopped the only one that kept up.

**The cause.** Ready meant that it had read to the head that the log had when it connected. That is enough for right answers, but a busy log goes on during the replay.

**The fix.** It answers from there as before. It is ready only within a second of the head, until it has once been there with a whole store.

**Which test shows it.** The script of 5002 fails if the node is ready while 3 s behind. It has yet to be run with the fix.
