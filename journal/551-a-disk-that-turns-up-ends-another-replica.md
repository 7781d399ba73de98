# Bug 551: a disk that turns up ends another replica

**This bug is open.**

**How it shows.** In seed 58070000786 of the simulator, two of three sequencers come back on copies that are a second old, and the log goes on with no order from an operator. Twelve seconds later one of the real disks is put back, and the replica that had been leading ends with `LOG_FORKED`.

**What causes it.** That is not known, and nor is whether commits would then be lost. It was found after the nodes' code had been frozen for its last check, and no fix was tried.

**Which test shows it.** `a_disk_that_turns_up_after_old_disks_have_gone_on_ends_no_other_replica`, in `simulator/tests/seeds.rs`, is expected to fail.
