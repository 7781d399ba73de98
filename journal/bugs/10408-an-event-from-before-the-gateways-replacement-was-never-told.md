# 10408: an event from before the gateway's replacement was never told

**Who found it.** An independent, model-run test of the connectors.

**How it showed.** A coupon was announced between `govern upgrade` and the replacement of a gateway of format 6. The bank got its seev.036, and neither its seev.031 nor `GAPS`.

**The cause.** A gateway asks only for events after its offset, which the old one had moved past them.

**The fix.** A state says how far it has been checked for such events. One that does not say, and that began before the ledger's upgrade to format 7, tells all events behind its offset, in bounded stretches, under their usual ids and with `PssblDplct`.

The finder's remedy, an offset for events that an old state lacks, would not have helped a user who already runs format 7: that release has rewritten the state, and kept no trace of where it took over.

**Which test shows it.** `an_event_that_the_gateway_of_format_6_has_passed_over_is_announced`.

**What it cost.** Such a user gets each earlier seev.031 and seev.039 once more, marked. A ledger that was founded under format 7 or later gets none. A party that the token lacks at that start is not told.
