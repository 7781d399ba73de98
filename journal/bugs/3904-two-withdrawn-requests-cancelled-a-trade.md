# 3904: two withdrawn requests cancelled a trade after `resume-log`

**Who found it.** An independent, model-run test of the fixes to the core.

**How it showed.** Each side asked to cancel and withdrew that, in turn. All four changes were lost, and the trade was then cancelled.

**The cause.** Each node made its request again, even one that had been withdrawn. That is safe for a hold, which can be lifted, but two requests are final.

**The fix.** A node also keeps each withdrawal, its party's and the counterparty's, in a form that format 5 passes over. A request comes back as a hold if it was withdrawn, or if it would meet one that the counterparty had withdrawn. A trade that really was cancelled is kept as such.

**Which test shows it.** `two_requests_that_never_stood_together_cancel_nothing_in_a_resumed_log` failed without the fix.

**What it cost.** A party whose request would have met a withdrawn one must ask again.

**What is left.** A twin that read a request, and was down from before its withdrawal until the log was lost, still makes it again (argued).

**Known issues that it leaves:** [4487](4487-a-twin-repeats-a-withdrawn-request-to-cancel.md).
