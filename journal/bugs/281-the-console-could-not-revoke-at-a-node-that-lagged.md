# 281: the console could not revoke a mandate at a node that lagged

**How it showed.** It was found by reading the fix of [202](202-a-cut-off-replica-expired-every-command.md), and then shown in a browser. When the node's offset was 11 s old, a revocation failed with `EXPIRED`, and the mandate stood.

**What caused it.** That fix had the form for trades reckon from the node's `now`, and missed the page of mandates. It still reckoned a change's expiry, and a new mandate's, from how far the node had read.

**How it was fixed.** It reckons from `now` too.

**Which test shows it.** `a_mandate_is_revoked_at_a_node_that_has_not_read_up_to_the_present` in `harbourline/tests/console/participant.rs` failed without the fix. It makes the lag by altering the answer in the browser.

**What it cost.** Nothing.

**A second reader** searched the console, the command line and both libraries for another deadline that is reckoned from a node's offset, and found none.
