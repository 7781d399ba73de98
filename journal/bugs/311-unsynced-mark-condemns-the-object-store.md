# Bug 311: a loss of power at the object server made the sequencers refuse it as an older copy

**How it showed.** The power failed while the folder of a new mark was being synced. The leader had already listed that mark, and took the store for an older copy from then on.

**What caused it.** A file can be seen as soon as it is renamed into place, and is durable only once its folder has been synced. By reading, a follower could in the same way see a segment, and drop its own copy, before that segment was durable.

**How it was fixed.** A store in a directory, and so the object server, syncs the folder before it lists a mark, or answers the probe by which a writer confirms an object. It remembers the objects that it knows to be durable, among them all that it has stored itself.

**Which test shows it.** `a_guard_relies_on_no_mark_or_object_that_a_loss_of_power_could_take_back`, in `shell/src/objects/paced.rs`. The script 311 holds.

**What it cost.** In a shared directory, one sync of a folder for each mark or segment of another replica. An object server syncs only what is still being stored, or is from before its start.

**With the fix taken out.** The test fails when the folder is not synced.
