# 3340: damage to the last write before a loss of power passes for a torn one

**This bug is open.** It is what the fix of [2352](2352-damage-passed-for-a-torn-write.md) left, and was found by its author.

**How it shows.** The power fails, and takes the last marks. The last write is then damaged, or the whole end of the log since the last mark that was synced. The disk passes for intact. If that befalls every holder of a commit, and no witness knows of it, the commit is lost.

**Why it is left.** The same bytes are on the disk if the power failed during that write, when nobody was told of it. To tell the two apart, each write would need a second sync before it is reported. To take both for damage would make an ordinary loss of power need an operator. Neither was built.

**Which test shows it.** `after_a_loss_of_power_damage_to_the_very_last_write_is_noticed` is expected to fail.
