# 10500: the upgrade halted if the object store stopped first

**Who found it.** An independent, model-run test of the operator's tools.

**How it showed.** The members ran under `--previous`, and the object server was stopped 5 s before the sequencers. On the new build those waited for the members, the members for `govern upgrade`, and that for the sequencers.

**The cause.** The store's last note was too old, so only the members could vouch. A node of the old build has no link on which to show its position.

**The fix.** `govern upgrade` first asks whether the sequencers want [the governors' word](../who-vouches-after-a-restart.md#the-order). If so it names `govern vouch-for-log`, which freezes nothing and keeps the way back.

| option | verdict |
| --- | --- |
| Say in the guide that the store stops last | A loss of power keeps to no order |
| Have `run --previous` show the node's position | It cannot open a store that the old build holds, and a node of format 6 keeps its position nowhere else |
| Vouch unasked if every participant's health port shows no later offset | Built in `78b72617`, and taken out again. It forked the log on old disks ([12700](12700-the-upgrade-vouched-against-a-member-that-had-crashed.md)) |
| Always vouch at the upgrade | A case that waited could then lose a commit, on an order that nobody knew they gave |

**What it costs.** Two more commands, where the store was stopped first. The script now gives them if it is asked to.

**Which tests show it.** The script, from format 6 and with `FORMAT=7`. It needs a released binary, so no Rust test has the whole case. Those of the order are in `sequencer/src/tests/vouching.rs`.
