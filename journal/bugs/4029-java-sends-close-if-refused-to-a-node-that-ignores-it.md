# 4029: Java sent `close_if_refused` to a node that passed over it

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** A node of format 5 answered such a call with `REFUSED`, and the id committed later.

**The cause.** The library's table of what format 5 knows lacked the requests that had grown last.

**The fix.** The table has those four requests, and the two others that a comparison of the two releases' schemas showed to be missing.

**Which test shows it.** `NeedTest`, which has been run only with the fix, and the script, which failed without it.

**The cost.** None.
