# 1391: two offers for one date do not match if its opening moved between them

**This is open.** A seller instructs for a date, governance moves that day's opening from 06:00 to 07:00, and the buyer instructs for the same date. Both stay unmatched, with the near miss `DDAT`.
Nothing moves or is lost. The seller can cancel, and instruct again under a new reference.

**The cause.** Offers match on `settle_from`, which is an offset. The gateway, the command line and Python each turn a date into its opening as the calendar has it at that moment.

| option | verdict |
| --- | --- |
| Give midnight in UTC in place of the opening (argued). | Midnight can lie in another business day, and it would not match the offers of other clients. |
| Take the time of an alleged offer on the same date (argued). | It costs a read for each instruction, and fails if the two offers cross. |
| Let an offer carry its date, and match on that (argued). | This is the cure. It changes the stored offer and its advice, which is too much for a second reading. |

The test is `two_instructions_for_one_date_match_although_its_opening_moved_between_them`, which is expected to fail.
