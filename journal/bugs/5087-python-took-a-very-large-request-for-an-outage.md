# 5087: Python took a very large request for an outage

**Who found it.** A model-run test against real third-party software.

**How it showed.** A request of 30 MB was sent again for two minutes, and then called in doubt.

**The cause.** The node hangs up before it has read so much, so its `TOO_LARGE` was never seen.

**The fix.** The client checks the size before it sends, as the others do.

**Which test shows it.** The script 5087.
