# 4046: `govern upgrade` passed over an old object server

**Who found it.** An independent, model-run test of the operator's tools.

**How it showed.** The command listed no node as behind. A member that was admitted later was turned away by the object server of format 5.

**The cause.** Object servers were left out, as they never read what they hold. From format 6 on they do read their tenants from another file.

**The fix.** They are listed under `behind` or `unanswered` like any other node.

**Which test shows it.** `an_upgrade_names_an_object_server_whose_build_it_has_not_seen`, which failed without the fix.

**The cost.** None.
