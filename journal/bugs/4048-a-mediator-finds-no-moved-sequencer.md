# 4048: a mediator finds no moved sequencer

An independent test of the operator's tools found it. It loses nothing.

**How it shows.** Three of four sequencers have been moved, the fourth is down, and the mediators restart. No trade settles until the fourth is back, or the mediators' files are updated.

**The cause.** A mediator kept nothing on disk, so at a start it knew only the addresses in its file. The manual asked for those to be updated only before the last replica moved, which left one replica to depend on.

**The fix.** A mediator writes the addresses that the registry gives to `data/moved-sequencers`, and tries them at a start beside those in its file. The file is only a hint, since a replica proves who it is. If it cannot be written, the mediator warns and goes on.

| option | verdict |
| --- | --- |
| The manual asks for an update of `node.toml` after each move | It was done first, and is no fix |
| Each move hands every machine an update | An operator must still carry it there |
| The mediator rewrites its own `node.toml` | A bundle may be read-only |
| **A file in the folder that `run` makes for every node** | Chosen. No configuration changes, so an earlier build still starts |

A mediator that was down during all the moves still needs the addresses from its operator, as does any node on an empty disk.

**Which tests show it.** Its script, and `a_start_knows_the_latest_address_of_each_replica_whatever_else_the_file_holds`.
