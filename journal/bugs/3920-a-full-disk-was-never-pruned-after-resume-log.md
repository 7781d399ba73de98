# 3920: a full disk was never pruned after `resume-log`

**Who found it.** An independent, model-run test of recovery.

**How it showed.** A participant went back to a backup after a resumption. When its disk filled later, it stayed down until it was restarted.

**The cause.** The earlier states of [3643](3643-resume-log-on-a-new-store-stranded-members.md) keep the tables that pruning removes. A full disk gave them up only if the process had met no resumption, since it might still need one.

**The fix.** It asks what that stood for. A state goes if the log has the store's own position, and that is at or beyond the state. This also holds after a restart, and during a halt, when the old rule gave up a state that was about to be needed.

**Which test shows it.** The script 3920, which needs root for a small disk.

**What it cost.** A node whose disk is full frees that room only once a sequencer answers. It could not serve before that anyway.
