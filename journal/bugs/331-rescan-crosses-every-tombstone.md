# 331: a rescan crossed every tombstone in one step

**How it showed.** By reading. The rescan of open instructions runs on the thread that votes. It took 1,024 rows at a time, but passed any number of deleted ones to find them, and every settled instruction can leave one.

**How it was fixed.** The store can now say where a scan must end to pass only so many rows and tombstones (`Read::scan_limit`), and a rescan passes at most 32,768 tombstones in each period.
It also goes by the instructions' timers, from the present on, so it never meets those whose time has passed.

**Which test shows it.** `a_rescan_crosses_what_settled_instructions_have_left_a_little_at_a_time` in `participant/src/diary.rs`. It was seen to fail with the limit taken out of the rescan, which then crossed all 98,304 tombstones in its first step.

**What it cost.** A rescan reads each stretch twice, and takes a period of 50 ms for each 32,768 tombstones.
