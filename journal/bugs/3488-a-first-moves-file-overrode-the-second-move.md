# 3488: a first move's file overrode the second move

**Found by** an independent, model-run test of the fix of 2507, which caused it.

**How it showed.** Under format 5, the new command moved a sequencer and the released one moved it again. It stayed at the first address.

**Cause.** The first update had the place twice, in `node.toml` and in `governed/place.toml`. The second replaced only `node.toml`, which the other overrides.

**Fix.** An update that has the whole `node.toml` has a `place.toml` without a place. Leaving that file out would not do: during a halt the
format may be unknown, and the bundle may hold an earlier place.

**Test.** `a_move_that_brings_a_whole_file_does_not_override_the_next_such_file` fails without it. The script holds.

**Cost.** Nothing.
