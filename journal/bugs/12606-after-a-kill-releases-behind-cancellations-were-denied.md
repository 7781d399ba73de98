# 12606: after a kill, releases behind cancellations were denied

**Who found it.** An independent, model-run test of the gateway's fixes.

**How it showed.** One file asked to cancel 300 sales and then released them. After one kill, 188 to 300 releases were denied.

**The cause.** A cancellation counted a revision as its own only if that was above the one which it had just read. After a restart it read its own effect.

**The fix.** The task keeps the revision that it first found. If the repeat changes nothing, the revision after that one is its own.

A lead, read from the code and not run: a plain hold reads nothing first, and takes its answer's revision for its own. If a kill comes between its effect and its answer, and a desk holds before the restart, that may be the desk's.

**Which tests show it.** `after_a_kill_a_release_still_withdraws_the_cancellation_before_it`, and the script.

**What it cost.** One write of the state before each cancellation is sent, which tasks share. Unmeasured.
