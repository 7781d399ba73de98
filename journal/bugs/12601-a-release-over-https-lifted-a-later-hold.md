# 12601: a release over HTTPS lifted a hold that was posted after it

**Who found it.** An independent, model-run test of the gateway's fixes.

**How it showed.** While the sequencers paused, the POST of a release hung, and a hold 2 s later got 202. The release was stored behind the hold and lifted it.

**The cause.** The fix of 12109 read the log's offset before it stored a release, and a hold needs no such read. The guard takes the gateway's own hold for seen.

**The fix.** The message is stored at once, with the time at which it came. The call then reads the offset, adds it to the tasks, and answers. A task that finds none, as after a kill, works it out from that time.

Leaving all of that to the task was less code. But a task that begins within a second does not count its age, so a desk's hold just after the 202 would have passed for seen.

**Which tests show it.** `a_release_that_waits_for_the_log_stays_ahead_of_a_later_hold`, and the script.

**What it cost.** A second write of the state for each release or priority over HTTPS, unmeasured. No order is kept between a file in the inbox and a later call.
