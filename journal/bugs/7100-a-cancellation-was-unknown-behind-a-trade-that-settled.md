# 7100: a cancellation was unknown behind a trade that settled

**Who found it.** Two independent, model-run tests at once: [that of the fixes by cause](../reviews/review-the-fixes-by-cause.md), and the checker of promises.

**How it showed.** A coordinator that was no side cancelled a coordination without a settle-by time, just after it had gone out. It got `UNKNOWN_INSTRUCTION` and "None can be given under that id any more", in six tries of six.
The manual gives that answer to a cancellation that came first, but the trade had committed.

**The cause.** Two fixes met. [A coordination whose sides are all there](../pending-means-sequenced.md) is not filed, so only its request is in the log.
And [a cancellation that finds nothing](../judging-a-change.md) took a trade under the id for a closed id.

**The fix.** A trade's submitter gets `TOO_LATE` once that trade is sequenced. If the closure came first, the request is voted down, and the answer stays `UNKNOWN_INSTRUCTION`. The first draft of the fix missed that order.

**Which tests show it.** `a_coordinator_that_cancels_behind_its_only_attempt_is_too_late` and `of_a_coordinators_only_attempt_and_its_cancellation_that_cross_the_first_counts`.
