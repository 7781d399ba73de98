# 7000: an offer's span counted from the node's offset

**Who found it.** [The check of format 7's promises](../reviews/review-promises-under-format-7.md), in each of its four runs.

**How it showed.** An offer with `settle_within_us` ended early by as much as its node lagged. Of 1,713 spans, 150 were short by over 0.1 s, and one by 5.7 s. No instruction's was.

**The cause.** `MakeOffer` counted the span from how far the node had read. That stands still while the node is cut off or behind. `Instruct` and `Coordinate` use the node's reckoning of the present.

**The fix.** `MakeOffer` uses that too.

**A wrong guess.** The first two cases were short by 0.18 and 0.35 s under a limping leader, and passed for the error of that reckoning. Later, two offers that were made a second apart at a member that was cut off had their spans begin at the moment of the cut.

**Which test shows it.** `an_offers_span_counts_from_the_call_at_a_node_whose_offset_stands_still`. Its first drafts paused the sequencers for 6 s and 2 s, and passed without the fix, since a node then turns the offer away unsent. It now pauses them for 1 s.
