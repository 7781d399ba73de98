# Attacking the participant's core and the lanes

A reader who had not written them went through the fixes for bugs 210, 211, 213, 215, 217, 275, 303, 315, 316, 326, 404, 406 to 409 and 411 to 413, and for the rescan of 331.
The search was for twins that decide differently, a partial commit, money or room that is not conserved, a final state that changes, and a confirmed revocation or cancellation that does not hold.

**What was found.** Each was reproduced in a test, and fixed.

- After a theft, an instruction that had settled could be answered with `REFUSED`, or with another trade's legs ([217](../bugs/217-failed-although-its-legs-committed.md)).
- A counterparty that had no room kept a node out of service after `resume-log` ([404](../bugs/404-irrevocable-instructions.md)).
- Urgent submissions could fill the sequencers' memory ([491](../bugs/491-a-small-envelope-kept-large-ones.md)).

**What held, by reading.** A gap closes alike at a twin that restarts between two waived commits. A revocation that overtakes a grant, and a late word to the issuer, are both compare-and-sets. The overdraft is repaid
from the quota, so it raises no sender's lasting rate above that or 1 KiB a second. A receiver's node that abstains reserves no room. A report of overload changes nothing about an earlier time.

**A cancelled instruction that stolen keys settle.** It was asked again whether that should show as settled. It should, since the money has moved, and a client that was left with "cancelled" would pay again.
No honest commit leads there, also after a theft, because the node rejects every trade under the id of an instruction that has ended.

**The tests.** With the fixes taken out, the tests of 315, 316 and 404 failed, and so did the two simulator tests of 413. Those two also fail if claims are ignored. `a_reader_that_does_not_report_holds_up_no_withdrawal` passes even if urgent
submissions wait for a reader, since their headroom lets it through. So `a_withdrawal_goes_alone_if_a_reader_has_no_room_even_for_what_is_urgent` was added, which fails then.
The tests of 407 and 408 demand that nine payments in ten commit. Each ran seven times at a load average of 90 to 330, four of them with injected delays, and every payment committed.

**What is left, by reading.** A node that is down for the 6 s of a [survey](../bugs/413-a-waiver-for-each-commit.md) is taken to have no legs. A member that holds any of an instrument is outside the
[allowance](../bugs/406-a-stranger-fills-a-disk.md) at that issuer's node. The share for urgent envelopes counts only those that have left the whole segments, so each pair of a sender and a member that is behind can exceed it once by what those hold.
