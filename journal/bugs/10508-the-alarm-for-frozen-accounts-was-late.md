# 10508: `ACCOUNTS_FROZEN` was late by a second for each thousand parties

**Who found it.** An independent, model-run test of the operator's tools.

**How it showed.** A node with 25,000 parties, one of them frozen, said for 29 s that all was well.

**The cause.** The search looked at 256 parties four times a second, since it ran between two batches.

**The fix.** It still looks at one page there, and leaves the rest to a thread with a snapshot. The finder proposed a count of the parties that have reopened. That would have been a new stored fact, with a walk to make it for existing stores.

**Which tests show it.** The script 10508. It has no Rust test, since only the time differs.

**What it cost.** A short-lived thread after each start and each new party, on a resumed log with over 256 parties at the node. Its time was not measured apart from the script.
