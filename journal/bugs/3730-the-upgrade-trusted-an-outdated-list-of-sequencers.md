# 3730: the upgrade trusted an outdated list of sequencers

**Who found it.** It was a lead from a reading of the fix of 2041.

**How it showed.** With a `cluster.toml` that lacked a sequencer, `govern upgrade` went ahead without asking that one for its build.

**The cause.** A governor's own copy of the file is not updated by `add-sequencers`.

**The fix.** Each sequencer's health already says how many there are. The command refuses if its file lists fewer. A file that lacks a participant still leaves that one out of the nodes that the command names as behind, which never held the upgrade up.

**Which test shows it.** `the_upgrade_waits_for_every_sequencer_and_a_mediator_and_status_asks_for_it`.

**What it cost.** Nothing.
