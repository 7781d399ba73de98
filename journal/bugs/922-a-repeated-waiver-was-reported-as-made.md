# Bug 922: a repeated waiver was reported as made

**How it showed.** It was found by reading, and then on real processes. `govern waive-legs` was run twice with one offset, and reported success both times, but the second made no waiver.
A waiver covers only what was decided before it. So a node that waited for a request which had been decided in between went on waiting, although its operator had been told otherwise.

**What caused it.** A change that leaves the registry as it is counts as made, so that a command which was cut short can be repeated. A waiver is the one change whose meaning depends on when it is made.

**How it was fixed.** The repeat now fails with `STALE_PROPOSAL`, as it did already with `--propose`. It says that the first waiver is in force, and that another offset makes a new one.
Making a second waiver instead would have let the repeat of a command that was cut short give up the legs of a later theft.

**Which test shows it.** `a_waiver_that_is_in_force_already_is_not_passed_off_as_new`, in `harbourline/tests/governance/main.rs`, failed without the fix.

**What it cost.** The repeat of a waiver that was cut short, but had reached the log, exits with 1.
