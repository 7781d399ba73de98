# A reading of the scheduler as a stage

This is a model's second reading of `c7a35355`, `9b7f6b1d`, `410bd0a4` and the mailbox of `df9f17c6`. Nothing was run for it. **It found no loss and no wrong answer.**

| what was asked | finding |
| --- | --- |
| Can a coordinator send an attempt whose view it cannot open, now that it does not try? | Each other side's parcel is opened again, and the sizes are checked together. Its own was sealed a moment before |
| Can a coordinator that spares its release wait for ever on sides that make no trade? | A failed assembly falls back to the release, which shows the core the mismatch |
| Can a late helper act on rows older than news that the scheduler has heard? | It stops once another thread has heard a later post, and the core's own work counts as one |
| Does a hold for missing legs leave helpers on the new scheduler? | The core is loaded afresh with another mailbox, and they keep the old one |
| Does an offer that files both roles at once keep its deadlines? | Yes, in rows if it has controls, and otherwise in its record |

**One gap.** No seed sends both roles in one notice, which is how a counterparty instructs. So that way to a direct first attempt meets faults only in tests on real processes.
