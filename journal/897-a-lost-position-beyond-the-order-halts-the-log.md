# Bug 897: a lost position that is later than the order halts the log again

**This bug is open.** A second reading of [139](139-a-fork-with-a-slow-clock-names-too-early-an-offset.md) suspected it, and a test then showed it.

**How it shows.** The lost history had followed clocks that were ahead, and only a member that was away at the order knows of it. When that member is back, the sequencers halt with `LOG_LOST`, and need another order.

**What causes it.** A position of an unknown epoch counts as abandoned only if it is earlier than the order's own time. A later one looks like that of a new fork.

**Which test shows it.** `a_member_whose_lost_position_is_later_than_the_order_does_not_halt_the_log_again`, in `sequencer/src/tests/resumption.rs`, is expected to fail.
