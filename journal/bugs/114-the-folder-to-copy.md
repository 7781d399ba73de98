# 114: the folder that `govern` said to copy overwrote a rotated seed

**How it showed.** An operator who did what `govern move-sequencer` printed lost the second line of a member's seed file, and got back a `token.key` that had been replaced.

**Cause.** The folder was the machine's whole bundle as `init` had made it. Rotations and replacements happen only in the deployed copy.

**Fix.** Each node that must start afresh gets a new folder, `updates/OFFSET/NODE`, with `cluster.toml` and only those of its files that the change made or changed (`bundle::write_update`).
After a move that is one `node.toml`. The settings of the machine's other nodes are no longer overwritten either.

**Tests.** `the_folder_to_copy_after_a_move_has_only_what_changed` in `harbourline/tests/machines.rs`. That file's helper now copies the folder that the command names, and not the one under `machines/`.

**Cost.** Each folder must be copied, in order, since a later one does not repeat an earlier one's files. The other nodes of the moved replica's machine no longer get its new address in their files as a side effect.
The `node.toml` of the changed node still comes from governance's copy, so an operator who has edited it must lend the edited one.

**With the fix taken out.** The test fails when the command names the machine's whole bundle again.
