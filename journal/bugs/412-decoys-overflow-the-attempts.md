# Bug 412: a thief could crash a node for ever

**How it showed.** A thief with a member's keys showed its node a decoy in place of each of 256 commits, always under one id. The node then panicked at every start, also after a rotation.

**The cause.** Each decoy gives its id back, and adds one to the id's count of attempts. Honest attempts end at 100, but decoys do not, and the count is one byte.

**The fix.** The count stops at 255. It must not wrap, since 0 means that the trade's instructions do not wait. The next real abort under such an id is final, as after 100 attempts.

**The test.** `a_node_goes_on_however_many_decoys_a_thief_has_shown_it` runs real processes. Without the fix, three starts after the rotation all failed.

**The cost.** None.
