# 327: `sudo harbourline new-keys` stopped the node

**How it showed.** The node ended with `BAD_KEY_FILE` at the next change to the registry, and could not start again.

**Cause.** The new seed file belonged to whoever ran the command, with mode 0600.

**Fix.** A file that is replaced keeps its owner, its group and its mode. If a secret's cannot be kept, the command fails and changes nothing. A file that root adds by the same means, such as `hardware.toml`, goes to the
folder's owner. `unwrap-keys` still takes away the right of all others to read.

**Tests.** `a_seed_file_keeps_its_owner_its_group_and_its_mode` in `cluster/tests/seed_file.rs`. It tests the owner only when it runs as root.

**Cost.** None. At first access control lists were not carried over, which was [287](287-a-seed-file-lost-its-access-control-list.md).

**With the fix taken out.** The test fails when the new file inherits nothing.
