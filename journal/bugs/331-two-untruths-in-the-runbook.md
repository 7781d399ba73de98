# Bug 331: two untruths in the runbook

**How it showed.** The runbook said that no fault can leave a trade half done, which is untrue of `govern waive-legs`. The remedy for books that differ said "Stop that node", which cannot be done under `harbourline run`.

**What caused it.** Both sentences were older than the commands that made them untrue.

**How it was fixed.** The runbook names the waiver as the one exception, and the remedy says to stop the machine's service. No code changed, so no test shows it.
