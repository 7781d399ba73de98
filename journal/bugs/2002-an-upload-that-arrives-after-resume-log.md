# 2002: an upload that arrives after `resume-log`

This lead came from the entry for [961](961-an-offset-rested-on-an-old-look.md).

**What was tried.** All disks were lost, and the log was resumed from the archive. The segments that the dead processes had been uploading arrived at once, or 20 s later, over the resumed log's own.

**What came of it.** Their commits are given up, but lie after the offset that the order names, so every member is told. Nobody can know of them when the order is taken.
The resumed log could be read whole at every replica. `an_upload_that_arrives_after_the_order_harms_nothing_of_the_resumed_log` passed with no change. So did `nor_does_such_an_upload_harm_a_log_that_was_resumed_from_a_disk`.
