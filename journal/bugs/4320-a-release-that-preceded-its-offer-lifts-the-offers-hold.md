# 4320: a release that preceded its offer lifts the offer's hold

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** A release of an offer that did not exist yet was delayed on its way, and its retry failed. The offer was then made on hold, and the delayed try released it.

**The cause.** The clients tie a change of an unknown offer or instruction to revision 0, which is also that of one that is made later. A late cancellation finds a later offer likewise.

**The fix.** None. The call no longer says that it changed nothing (4461).

**Why it stays.** A client may release an offer that is still on its way to the log, and the node gets the same request then. To tell the two apart, an amendment would need an expiry, which is a new field (argued). That has not been tried.

**Which test shows it.** Its script, which is expected to fail.
