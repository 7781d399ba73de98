# Bug 1462: repeated probes made a link seem slow

**How it showed.** The fix of bug 1335 drops a few messages, which shifted the draws of `sites_that_are_far_apart_keep_their_leader`. Its leader then gave way once. So it did in 2 of 60 runs of two minutes with 30 seeds.

**What caused it.** That test repeats one message in a hundred up to 2 s late. A repeated probe counted as a round trip of that length, and was echoed as the latest. With the ordinary jitter in two rounds before it, that looked like a queue that grows.

**How it was fixed.** A probe is ignored if a later one of the same run has arrived within the last round. A real queue delays them all in order. None of the 60 runs moves the lead now.

**Which tests show it.** `probes_that_are_repeated_late_do_not_make_a_link_seem_slow`, in `sequencer/src/tests/limping.rs`, fails without the fix.
