# 287: a seed file lost its access control list

**How it showed.** The journal of [327](327-new-keys-under-sudo.md) named it, and a test then showed it. After `new-keys` the file had no list. A node that read its seed by way of that list would have stopped,
and the file's group would have got the right to read in its place, since the mode of such a file shows the list's mask.

**What caused it.** The file is replaced by a new one, which was given only the owner, the group and the mode.

**How it was fixed.** On Linux it is given the old file's list too. If a secret's cannot be kept, the command fails and changes nothing.

**Which test shows it.** `a_seed_file_keeps_its_access_control_list` in `cluster/tests/seed_file.rs` failed without the fix. It tests nothing on a file system without such lists.

**What it cost.** Nothing.

**A second reader** found the opposite case, in which a file gained a list. That is [703](703-a-seed-file-got-its-folders-list.md).
