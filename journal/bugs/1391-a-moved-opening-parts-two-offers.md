# 1391: two offers for one date did not match if its opening moved between them

**How it showed.** A seller instructs for a date, governance moves that day's opening from 06:00 to 07:00, and the buyer instructs for the same date. Both stayed unmatched, with the near miss `DDAT`.
The ledger's first calendar did the same, since a date stands for its midnight until then. A repeat of the seller's call got `ID_CONFLICT`.

**The cause.** Offers match on `settle_from`, which is an offset. The gateway, the command line and Python each turn a date into its opening as the calendar has it at that moment.

| option | verdict |
| --- | --- |
| Give midnight in UTC in place of the opening (argued). | Midnight can lie in another business day, and it would not match the offers of other clients. |
| Take the time of an alleged offer on the same date (argued). | It costs a read for each instruction, and fails if the two offers cross. |
| Let an offer carry its date, and match on that (argued). | We first took this for the cure. But a client that gives the offset would no longer match one that gives the date. If the node works the date out when it files the offer, two equal offsets part when the opening moves between them, as when a bank copies an allegement. |
| Match any two times of one business day (argued). | The two legs of an intraday repo could pair with the wrong offers. |
| The node remembers every offset at which a date has opened, and looks in the books of them all (built). | Chosen. Equal offsets always match. No call, offer or advice changes, and a client with a stale calendar is served too. It costs two small tables, and up to two reads for each search of a dated offer. |

Each side still keeps to its own offset, so the trade settles from the later of the two.

**Which tests show it.** `two_instructions_for_one_date_match_although_its_opening_moved_between_them` was an expected failure, and now passes.
`offers_for_one_date_match_and_repeat_although_its_opening_has_moved_between_them` has both orders, two moves, and a time that was never an opening.
