# 3865: no sequencer could be moved when none answered

**Who found it.** An independent, model-run test of the operator's tools, as a lead.

**How it showed.** With all sequencers' machines gone, `move-sequencer` only waited for the log.

**The cause.** It knew a halt only from a replica that answered and was not ready.

**The fix.** On separate machines, the log also counts as halted if no replica answers at its health port or its own.

**Which tests show it.** The script 3865 failed without the fix.

**What it cost.** A governor who is cut off from all sequencers now gets the first half of a move, which changes only its own files.
