# 10503: a revoked mandate paid after a resumption and an upgrade

**Who found it.** An independent test of the operator's tools.

**How it showed.** Under format 6, `resume-log` lost a revocation while its member was down. The ledger was upgraded before the member came back, and the grantee then took all of its cash. A cancelled instruction settled likewise.

**The cause.** Format 6 had each member make its lost retractions again, and close an account of that history in the log. Format 7 dropped that, and froze consent only after a resumption with a ticket. This member had neither.

**The options.**

| option | outcome |
| --- | --- |
| `govern upgrade` refuses while such a member is away | Not built. The accounts are sealed, so governors cannot see who is late. It would let one member block the upgrade, and mends no ledger that is on format 7 already |
| Make the retractions again from the journal | Not built. It brings back the mechanism that format 7 deleted, and fails if the disk is gone too |
| **Freeze that member's own consent** | Kept. It is one more offset in the comparison that a resumption already makes |

**The fix.** Under format 8, a history from before format 7 that the member never closed counts as its last resumption. No ticket is needed, no account is frozen, and no other member's rows change. Requests to cancel do not lapse, since the other side would not know.
It needs no new row, as the accounts have not changed since format 6.

**What it cost.** A mandate's row has no offset, so all mandates of such a member are frozen, even those granted since. That included a member that was admitted after the resumption, until [12701](12701-the-upgrade-froze-the-mandates-of-a-later-member.md). A ledger that was never resumed reads nothing more.

**Which tests show it.** Its script, `a_mandate_of_a_member_that_missed_a_resumption_allows_nothing_until_it_is_granted_again` and `an_instruction_of_a_member_that_missed_a_resumption_waits_until_it_is_given_again`.
The script's module looked for the words "Format version 7 is in force". Under format 8 it would have taken the upgrade for refused and passed without trying, so it now demands that the upgrade succeeds.
