# 2413: a power cut lost claimed files

**Who found it.** An independent, model-run test of the connectors.

**How it showed.** On a file system that gives only what POSIX promises, files that had just been moved into a claim were gone after a power cut.

**The cause.** The moves could reach the disk before the name of the folder that they led to.

**The fix.** The inbox is synced between making the folder and moving anything into it.

**Which test shows it.** `checks/breaches/2413-a-power-cut-loses-claimed-files.py`. No test in Rust can cut the power.

**What it cost.** One more sync for each claim, which has up to 1,024 files.
