# 3461. A retried release lifted a hold after `resume-log`

**Found** by an independent, model-run test of changes and clients.

**How it showed.** A payment on hold was released and held again, and the log lost both. The library's retry of the release then took effect, and the payment settled.

**The cause.** The resumed log had the payment on hold, so the node made nothing again. The revision was back at the one that the release named, and the record of its id was lost.

**The fix.** A lost hold of an instruction or an offer takes a revision in the resumed log, even if that has it on hold.

**Which tests show it.** `a_lost_hold_is_made_again_even_if_the_release_before_it_was_lost_too` in `simulator/tests/late_changes.rs`.

**What it cost.** It needs the time of the last change, and so format 6. The revision moves on by one, not past all that were lost, so a release that names the next one can still match (argued).

That case was later shown, and [3602](3602-a-hold-that-was-made-again-took-a-lost-revision.md) replaced this fix.
