# Bug 376: a rotation strands a node that has just been restored

**This bug is open.**

**How it shows.** A node lost its disk, restored its backup, served, and was killed before it took another. Its keys were rotated as a routine, with its disk whole. It then lost that disk too,
and waited for an operator with `BACKUP_UNVOUCHED`. That breaks promise G10. If the node was only restarted at first, and not restored, it came back by itself.

**What causes it.** It is the case that [the fix of bug 314](314-routine-rotation-strands-a-wiped-node.md) leaves. `new-keys` vouches only for a backup that the node's disk has made, and not for one that it was restored from.
A thief with the old seed could have forged that one.

**Why it is not fixed.** No fix was tried. The node trusts the restored books, and its first backup would vouch for them, so it could take that backup at once. That would only shorten the time in which this can happen.

**Which test shows it.** `checks/breaches/376-rotation-strands-a-node-that-has-just-been-restored.py` found the promise broken in two runs of two.

**What to do meanwhile.** Nothing is lost: an operator can [name the backup](../docs/recovery.md#after-a-rotation).
