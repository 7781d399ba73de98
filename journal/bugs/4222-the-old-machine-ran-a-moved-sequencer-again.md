# 4222: the old machine ran a moved sequencer again

**Who found it.** An independent, model-run test of recent fixes.

**How it showed.** A replica left a machine that had a sequencer's name. That machine started it again, although it had the new `cluster.toml`.

**The cause.** The fix of [3867](3867-a-move-takes-its-neighbours-along.md) has such a machine run every node whose folder is on its disk.

**The fix.** That leaves out sequencers, which are the only nodes that move.

**Which test shows it.** The script 4222.

**What it cost.** If a machine with two sequencers gets a new address without `--machine`, the second stops until it has been moved too.
