# 118: new folders were synced without their parent

**How it showed.** On a file system that gives only what POSIX promises, a loss of power took all that `init` had made, a new governor's key, a refilled sequencer's log and an admitted member's node.

**Cause.** A folder's name is durable only once the folder above it is synced. Each command synced what it had made, and nothing above.

**Fix.** `shell::sync_folders_above` syncs every folder on the way, as far as the file system's root. Syncing or copying a tree now ends with it, and so does locking a data folder.
The folders of `unwrap-keys --to` and of a newly appointed governor are synced too.

**Tests.** `every_new_folder_is_synced_into_the_folder_above_it` in `harbourline/tests/governance/durability.rs` notes each `mkdir` and `fsync` of seven commands and a node.

**Cost.** A few more syncs of folders for each command, and at each start of a node.

**With the fix taken out.** The test fails when the folders above are not synced.
