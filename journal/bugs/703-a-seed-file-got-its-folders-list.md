# 703: a seed file was given its folder's access control list

**How it showed.** It was found by reading the fix of [287](287-a-seed-file-lost-its-access-control-list.md), and then shown in a test. A seed file that its group could read had no list, in a folder with a default one. After `new-keys` it had the folder's, so the users named there could read the seed.

**What caused it.** A new file gets its folder's default list, and that was replaced only if the old file had one of its own.

**How it was fixed.** If the old file has no list, the new one's is removed.

**Which test shows it.** `a_seed_file_without_an_access_control_list_does_not_get_its_folders` in `cluster/tests/seed_file.rs` failed without the fix. It tests nothing on a file system without such lists.

**What it cost.** Nothing.

**A second reader** read the change and found nothing. The folder's list is removed before the mode is widened.
