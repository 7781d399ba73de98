# 3061: an extension of a closed day was confirmed

**Who found it.** An independent, model-run test of the change `182f0f99`.

**How it showed.** After a list without the closed day, `govern set-calendar` confirmed an extension of that day, and no node made it.

**The cause.** The governor knows only the last list, while the nodes keep every closed day.

**The fix.** Each list that is published begins with the last closed day. The check is repeated as the change is made, since a proposal may outlast the close. That second check has no test.

**Which test shows it.** `a_closed_day_stays_booked_and_closed_whatever_is_listed_after_it` failed without the fix.

**What it cost.** A published list may have 4,097 days from format 6.

**What was left.** A day that closed between the check and the sequencing was still passed over in silence. From format 7 the submission expires at that close, and the check is made again. `an_extension_that_crosses_the_close_is_refused` stops the sequencers over it.
