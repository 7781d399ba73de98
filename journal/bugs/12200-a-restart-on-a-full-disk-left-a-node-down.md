# 12200: a restart on a full disk left a node down

**Who found it.** An independent, model-run test of the operator's tools.

**How it showed.** A participant or a mediator ended at every start with "cannot write node.pid".

**The cause.** The node cut the file to nothing, a neighbour's log took the block, and the failed write was fatal.

**The fix.** The file is blanked and written in place, and a failed write is only logged. The number also told a supervisor that the node had its health port, so `up` would then have waited for ever. The node now says that by letting go of the first byte of its lock, which needs no room.

**Which tests show it.** The script 12200, and `a_mediator_that_cannot_write_its_pid_file_runs_and_is_seen_to`.

**What it cost.** A supervisor still reads the number too, since `run --previous` starts nodes that only write it. A disk without a free inode still stops a node that has no pid file at all.
