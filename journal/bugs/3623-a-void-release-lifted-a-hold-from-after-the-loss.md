# 3623: a void release lifted a hold from after the loss

**Who found it.** An independent, model-run test of the gateway.

**How it showed.** A desk held an offer after `resume-log`. The bank's system then sent its void release again, which lifted the hold.

**The cause.** A release was judged once, at `VOID`, by what the lost history had shown. It was known only by its id.

**The fix.** The gateway keeps the order of an offer's holds, releases and requests to cancel. A void one that comes again keeps its place, by its id or else as the oldest of its kind. Revisions that the gateway has not made show others' holds. This also ends what was left of 3431.

**Which test shows it.** `a_void_release_keeps_its_place_among_holds_and_cancellations_under_any_id`. It was written with the fix, and only the script was run without that.

**What it cost.** A sender that does not repeat a void release that a hold followed has its next release denied, with the advice to send another. So is a void release of a held offer that anybody else has amended.
