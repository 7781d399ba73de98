# Bug 312: one unreadable sector on one sequencer halted the ledger after a loss of power

**How it showed.** A replica whose newest segment could not be read ended at every start. The other two had restarted too, and could not go on without its answer.

**What caused it.** Any error in reading was taken for a disk that cannot be used. Only wrong bytes counted as damage.

**How it was fixed.** A file that fails three reads with `EIO`, or with a file system's own error for a bad checksum, counts as missing. If the log may have gone on in it, the disk is not intact, and is repaired from the peers.
Nothing is deleted, since the error may pass and may have struck a majority. That file, and the segments that it cuts off, are renamed to `NAME.aside-N`, and an operator can put them back.

**Which tests show it.** `a_file_that_cannot_be_read_counts_as_damage_and_the_whole_log_can_be_put_back`, in `sequencer/src/tests/recovery.rs`, and `a_replica_with_a_bad_sector_is_repaired_after_all_have_lost_power`, in `faults.rs`. The script 312 holds.

**What it cost.** The files that are set aside take room until an operator deletes them. An error that lasts for half a second on most replicas at once now ends in `LOG_LOST`, until the files are put back.

**With the fix taken out.** Both tests fail when those errors do not count as damage.
