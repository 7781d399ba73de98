# Bug 366: a follower on a slow link takes far longer to catch up than the link needs

**How it showed.** On the cores, a follower was cut off until it lacked 3.3 MB of entries, and needed no snapshot. It came back over a slow link, and the third replica went down. The log stood still for 90 s at 1 MB a second,
and for over 600 s at 0.4 MB a second. Without the fix of 380 those took 87 s and 516 s, so that fix is not the cause. The link of that test has a queue without a bound, while a real one holds 256 messages. It was not tried on real processes.

**What causes it.** By reading, Raft probes such a follower, and repeats a full append of 1 MiB with every heartbeat until the first has been answered. `consensus/catch_up.rs` prevents that only after a snapshot.

**It is open.** No fix has been tried. A probe could go without entries.

**Which test shows it.** `the_only_follower_that_is_up_catches_up_nearly_as_fast_as_its_link_allows`, in the sequencer's crate, is expected to fail.
