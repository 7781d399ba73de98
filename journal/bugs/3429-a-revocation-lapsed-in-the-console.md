# 3429: the console stopped repeating a revocation after ten seconds

**Who found it.** An independent, model-run test of the fixes to the console.

**How it showed.** The sequencers paused for 13 s after a clerk had revoked a mandate and left the page. It stayed listed, but was never made.

**The cause.** A change of mandates expires after ten seconds, and the fix of 2951 repeated the same request.

**The fix.** A revocation that has expired is prepared again, with a new id and expiry.

**Which test shows it.** `a_revocation_is_made_anew_if_an_outage_outlasts_its_request`. It is the script that was seen to fail without the fix.

**What it cost.** Nothing.
