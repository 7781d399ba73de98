# 3205: an allegement outlived its expired instruction

**Who found it.** An independent, model-run test of instructions.

**How it showed.** The side with the earlier time was shown the other's allegement until the later one.

**The cause.** A party whose time has lapsed is not told that the other has ended with it.

**The fix.** The node does not show the allegement of a party that an expired instruction names. That needs no message and changes no row.

**Which test shows it.** `a_side_that_expires_first_is_no_longer_shown_the_allegement_that_has_ended_with_it`. It failed without the fix.

**What it cost.** A read for each allegement that is shown.
