# 2511: `run` tried a wrong PIN again if the log was unwritable

**Who found it.** An independent test of the operator's tools, at `85bf3a9d`.

**How it showed.** With the log's disk full, `run` started a node five times in two seconds, which locks a real token.

**The cause.** It learnt why a node had ended only from that node's log. The same held for `SEQUENCER_REPLACED`.

**The fix.** A node that has an owner exits with 77 or 78 for those two, and the owner reads that. A command that cannot print its error no longer panics, so its exit code stands.

**Which test shows it.** `an_owner_learns_of_a_wrong_pin_though_the_nodes_log_cannot_be_written`.

**What it cost.** Nothing. Without `--owner` a node exits with 1, as before.
