# 2040: three branches of one term

This lead came from the entry on [the prefix rule](../prefix-rule.md): a leader that is put back twice in one term might leave three branches, of which none can be elected.

**What was tried.** The followers of four and of six replicas were shared out among three branches, in five orders of length, and the leader then died.

**What came of it.** The log went on by itself in all ten cases. `a_leader_is_elected_although_the_last_one_was_put_back_twice` passed with no change.
By reading, the longest branch is ruled out by the other two together, and its holders then vote as if they had none.
