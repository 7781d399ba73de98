# 2017: a standby counts as overloaded

This lead came from [a second reading](../reviews/review-twins.md). It was judged by reading alone, and nothing was changed.

A standby whose API is saturated makes the leader mark its member as overloaded, so an expiry is reported as `OVERLOADED_UNTIL_DEADLINE`.
But clients call either twin, and a call that waits at a standby holds its trade up just as one at the primary does. Passing over the standby's word would tell those trades `EXPIRED`, which is [941](941-expiry-is-said-on-a-starved-machine.md).
The mark never said which trades an overload had held up, with one node or with two.
