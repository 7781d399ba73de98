# 4401: a match just before the close was a fail of the seller alone

**Who found it.** It was a lead of an independent, model-run test. It was then shown on the simulator's stage.

**How it showed.** Two offers matched 0.1 s before a close, and only the seller's statement had the trade as `UNSETTLED`.

**The cause.** The deliverer counted the match from the receiver's allegement, and the receiver from the deliverer's answer.

**The fix.** For statements, both count from that answer or from the first attempt. Counting from the allegement was rejected, since an offer that is never answered has not matched (4003).

**Which test shows it.** `both_sides_count_a_match_from_the_same_offset` failed in 60 of its 64 cases without the fix.

**What it cost.** A second write for each such match, and a read at each step of a deliverer's matched offer, neither timed. Logs before format 7 keep their times. If the seller's node is down from before the match until after the close, neither side lists the trade on that day.

## The seller that is down, again under format 8

The script 4401 shows it. What follows is an argument from the code: no fix was built, and the case is open.

A closed day's statement never changes, so the buyer's node must decide from what it has read by the close: the seller's advice, and its own record, with no answer. Two runs go on from there.
In one the seller returns and answers. In the other the buyer cancels alone, as it may until that answer, or its offer expires unanswered, and there never was a match (4003). Listing the trade gives the second run a fail of an unmatched offer.

So a fix has to bind the buyer at its own record. It could then not get out of a trade with a seller that is down and has never seen it, and a seller whose cancellation had reached only its own node would be a fail at the buyer alone.
That is a choice about what a match is, and no proof that none is possible. As it stands, both statements agree with what the buyer was shown at the close: an unmatched offer.
