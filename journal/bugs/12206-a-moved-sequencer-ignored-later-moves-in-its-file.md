# 12206: a moved sequencer ignored later moves in its own file

**Who found it.** An independent, model-run test of the operator's tools.

**How it showed.** After all four had moved, `rekey-archive` found nobody at the first one's list of addresses, and ran under three running sequencers.

**The cause.** `governed/place.toml` replaced all of `replicas` with the addresses of its day, whatever the operator wrote later.

**The fix.** A `node.toml` that has the replica's own new address is no older than the move, so its list stands. The finder proposed to set only the replica's own address. But when several are moved during a halt, the later ones find the earlier ones only by that list.

The first form of this fix broke `every_sequencer_moves_and_nodes_with_old_files_follow`. The command wrote the new address into a stale file before it applied the place, so that file passed for up to date. It now applies the place first.

**Which tests show it.** The script 12206, and `a_moved_sequencer_heeds_its_own_file_once_that_has_the_move`.

**What it cost.** Nothing measured. The guard still knows only the addresses in the files, so it relies on the manual's step of updating those.
