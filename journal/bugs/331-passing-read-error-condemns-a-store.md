# Bug 331: one passing error in reading set a sound store aside

**How it showed.** It was found by reading. In the test, a single `EIO` from a file that could be read a moment later came back as an error, which the store takes for damage.

**What caused it.** The store's folder reported the first failure, and kept the descriptor that had failed.

**How it was fixed.** After `EIO` or `EBADMSG`, the folder opens the file afresh and reads again, five times over 5 s. Only an error that lasts that long is damage. The store is then moved to `data/damaged` as before.

**Which tests show it.** `an_error_in_reading_is_reported_only_if_it_lasts`. This was seen to fail without the fix.

**What it cost.** A sector that is really bad holds up the thread that met it for 5 s before the restore begins.
