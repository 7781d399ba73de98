# 3601: a hold on what was held was lost by `resume-log`

**Who found it.** An independent, model-run test of changes and clients.

**How it showed.** A hold after a request to cancel was lost. Withdrawing the request then freed the offer.

**The cause.** A change that altered nothing was no retraction.

**The fix.** That of [3602](3602-a-hold-that-was-made-again-took-a-lost-revision.md): its revision is taken again, so the offer no longer counts as held only to cancel.

**Which test shows it.** `a_hold_outlasts_the_request_to_cancel_before_it_whatever_it_names_and_even_if_it_is_lost`. It was written with the fix, and only the script was run without that.

**What it cost.** Nothing more.
