# Bug 323: a sound node could not start while the object store was away

**How it showed.** A node was stopped cleanly, was sent nothing, and was started a few seconds later while the object store was away. It was not ready until the store was back.

**What caused it.** The sequencer asked the archive about any stretch of the log that had left its memory, and hung up when that failed.

**How it was fixed.** A replica knows when each member's last envelope before its own segments was. If the reader has read that far, it now goes on from those segments at once.
Changes to the registry are served from memory as before. A reader that has been served all of its spare envelopes goes on in the same way.

**Which test shows it.** `a_reader_that_was_sent_nothing_while_it_was_stopped_goes_on_without_the_object_store` failed before the fix.

**What it cost.** Nothing. Such a reader now costs the archive no request.
