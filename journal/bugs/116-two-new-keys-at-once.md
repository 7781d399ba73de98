# 116: two `new-keys` at once lost a seed

**How it showed.** Both commands succeeded and printed keys to announce, and the seed file gained one line.

**Cause.** Each read the file, added a line and renamed its copy into place, with no lock. `wrap-keys` and `unwrap-keys` rewrite the file in the same way.

**Fix.** All three lock the folders of the files before they read them, and wait for each other (`files::lock_folders_of`). Links are followed first, and the locks are taken in one order.

**Tests.** `commands_that_run_at_once_keep_each_others_seeds` in `cluster/tests/seed_file.rs`.

**Cost.** `wrap-keys` on a governor's folder waits while a `govern` command uses that folder.

**With the fix taken out.** The test fails without the lock.
