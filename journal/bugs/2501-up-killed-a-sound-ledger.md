# 2501: `up` killed a ledger that was settling

**Who found it.** An independent test of the operator's tools, at `85bf3a9d`.

**How it showed.** With a sequencer retired, or a member gone, `up` failed and killed every node that it had started.

**The cause.** It waited for every node, and took all of them down on any error.

**The fix.** It does not wait for a retired sequencer. If another node fails or is late, it names that one and leaves the rest running. Only `PORT_IN_USE` still takes them down, since another copy of the cluster may be at those addresses.

**Which test shows it.** `up_does_not_wait_for_a_retired_sequencer` and `up_leaves_the_ledger_running_if_a_member_has_taken_its_folder_away`.

**What it cost.** A script that wants nothing left after a failed `up` must run `down`.
