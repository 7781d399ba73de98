# 3862: a power cut left empty messages in the outbox

**Who found it.** An independent, model-run comparison of the manual with that of format 4, which found a warning in place of a fix.

**How it showed.** After a simulated power cut, 20 of 20 files in the outbox were not whole. The gateway writes them again at its start, but a reader may have taken them by then, and drop the repeats by their names.

**The cause.** A file was renamed first, and the file system was synced up to a second later.

**The fix.** Each file is synced before it is renamed.

**Which tests show it.** The script 3862 failed without the fix. No test in Rust can cut the power.

**What it cost.** One sync for each message, on up to four threads. The effect on the gateway's rate was not measured.
