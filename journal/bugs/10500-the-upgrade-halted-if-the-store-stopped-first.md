# 10500: the upgrade halted if the object store stopped first

**Who found it.** An independent, model-run test of the operator's tools.

**How it showed.** The members ran under `--previous`, and the object server was stopped 5 s before the sequencers. On the new build those waited for the members, the members for `govern upgrade`, and that for the sequencers.

**The cause.** The store's last note was too old, so only the members could vouch. A node of the old build has no link on which to show its position.

**The fix.** `govern upgrade` first asks whether the sequencers want [the governors' word](../who-vouches-after-a-restart.md#the-order). It gives that only if every participant's node shows an offset on its health port, and none is beyond the log's end.
Otherwise, or if it takes several governors, it names `govern vouch-for-log`.

| option | verdict |
| --- | --- |
| Say in the guide that the store stops last | A loss of power keeps to no order |
| Have `run --previous` show the node's position | It cannot open a store that the old build holds, and a node of format 6 keeps its position nowhere else |
| Always vouch at the upgrade | A case that waited could then lose a commit, on an order that nobody knew they gave |

**What it costs.** Health ports are not authenticated, and a node that has just restarted shows only what its store has. So this is weaker than the members' own word. It takes old disks on most sequencers at the upgrade for that to matter.

**Which tests show it.** The script, from format 6 and with `FORMAT=7`. It needs a released binary, so no Rust test has the whole case. Those of the order are in `sequencer/src/tests/vouching.rs`.
