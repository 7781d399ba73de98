# 3737: an issuer reserved funds after an earlier deadline

**Who found it.** It was one of the cases of known issue 2032.

**How it showed.** A side gave an earlier deadline, which passed. A hostile coordinator then used its release, and the issuer reserved the funds until the side's node rejected that.

**The cause.** A release has the deadline of its time, and nobody told the issuer of the new one.

**The fix.** From format 6, the issuers are told when such an instruction expires, as they are of a cancellation. They are not told if it ends only because another party's time is over: its own consent then stands, and they would learn of every trade that fails.

**Which test shows it.** `nor_does_the_issuer_reserve_funds_for_it` was an expected failure until the fix.

**What it cost.** A notice to each such issuer, which so learns the id. An attempt that comes before that notice is rejected by the side alone, as before.

**Known issues that it leaves:** [4492](4492-an-issuer-reserves-funds-until-it-is-told-of-an-expiry.md).
