# Bug 112: a start with the old seed file restored a forged backup

**How it showed.** After a rotation, a node with an empty disk was started with the seed file from its first bundle. It restored the newest backup under the retired keys, which a thief
had forged, and then stopped with `MISSING_KEY`. Once its operator had copied the longer seed file, it answered from the forgery.

**What caused it.** A node whose seed file had one line took that as proof that its keys had never been rotated, and did not ask the log.

**How it was fixed.** A node now asks the log which of its keys are announced before it restores anything, whatever its seed file holds. With the old file it stops with `MISSING_KEY`, and its disk
stays empty. It first looks whether the object store has any backup of its member. If there is none, as at a first start, there is nothing to trust and it does not ask.

**Which test shows it.** `a_start_with_the_old_seed_file_leaves_no_forgery_behind` stores a real forgery. Before the fix it read the forged balance.

**What it cost.** No restore begins until a sequencer serves. The node could not have become ready before then, but it can no longer download while it waits.

**The script.** The original reproduction looks for catalogs whose names end in `.v1.backup`, so it cannot set up under format version 2. The version in that name is how any build refuses
another's backups, so it has to follow the format. The copy in `checks/breaches` accepts any version there, and is otherwise unchanged. It holds.
