# 3607: offers to a member that was down held up advices to others

**Who found it.** An independent test of the fixes to the scheduler.

**How it showed.** After 30,000 offers to a member that was down, an offer to a healthy one was not alleged, and another got no part.

**The cause.** The outbox sent all advices oldest first, and knew nothing of silence.

**The fix.** Silent members get 100 advices a second in all, and the rest of theirs are passed over. The rescan adds no more until the queue is empty, so a new advice waits for one page at most. An allegement that goes to both a silent and a healthy member still waits in the scheduler's trickle. Its trade needs the silent one, and the holder's own vote enforces any hold.

**Which test shows it.** `the_advices_for_a_silent_member_trickle_out_and_hold_up_no_other`. We have not seen this fail without the fix.

**What it cost.** One more read for each advice.
