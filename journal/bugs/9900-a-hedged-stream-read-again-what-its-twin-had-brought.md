# 9900: a hedged stream read again what its twin had brought

**Who found it.** [A reading](../reviews/review-the-loan-the-filters-and-hedged-streams.md). No release had it.

**How it showed.** After a replica had stalled, the client fetched and dropped all the updates that the other had brought meanwhile. Nothing was handed on twice.

**The cause.** The stream's first half opened again at its own last offset.

**The fix.** It opens at what has been handed on, as the second half does. A replica that wakes within the 2 s for which it may be silent keeps its stream, and sends that much twice, as it would have anyway.

**Which test shows it.** `a_hedged_stream_does_not_ask_again_for_what_a_twin_has_brought_during_a_stall`. Without the fix, all eight requests began at zero.
