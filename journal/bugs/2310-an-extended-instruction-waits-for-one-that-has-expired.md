# 2310: an extended instruction waited for one that had expired

**Who found it.** An independent, model-run check of clients' records against the promises, on `85bf3a9d`.

**How it showed.** An instruction that was extended in its last second waited for a day in vain.

**The cause.** A latecomer gets one answer. That was used up although it was not sent, since the latecomer's own time was about to end. The same happened if the answering node was away until then.

**The fix.** An answer counts only if it is owed, and a later allegement prolongs one that has yet to go out.

**Which test shows it.** `a_latecomer_that_extends_hears_of_the_expiry_although_its_first_answer_was_never_sent`, in `simulator/tests/agreement.rs`, failed without the fix.

**What it cost.** It needs format 6.
