# 12903: after the upgrade, a later payment passes one that was suspended

**Who found it.** An independent test of the second fixes of format 8. Format 7 has it too.

**How it shows.** A member is late for both the upgrade and a suspension's end, with 3,000 open instructions. The later of two normal payments takes the cash.

**The cause.** The walk for rows that format 7 had barred goes by deadlines, and only low payments give way to it.

**The fix.** The walk is gone. After a lifting that comes before the node has listed those rows, all ranks wait until it has, and then have their turns in order. [The design](../an-unwoken-claim-has-no-place.md) has the options and the cost.

**Which tests show it.** Its script, and `a_suspension_that_ends_just_after_the_upgrade_lets_nothing_pass_what_is_not_yet_listed`. That replaces a test which demanded the core's walk.
