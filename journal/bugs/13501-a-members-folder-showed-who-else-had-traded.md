# 13501: a member's folder showed who else had traded

**Who found it.** An independent test of [the board](../one-sync-for-a-machine.md), which had caused it. No release has it.

**How it showed.** A file in a stopped member's data folder had each neighbour's number beside the offset of its last trade, and went with any copy of that folder.

**The cause and the fix** are those of [13500](13500-a-copy-put-back-silenced-the-neighbours.md). Whoever runs the machine can still read the board, as they can every store on it.

**Which test shows it.** Its script, which now reads each of the folder's `told` files. It breaks without the fix.
