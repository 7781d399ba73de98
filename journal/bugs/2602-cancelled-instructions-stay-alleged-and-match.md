# 2602: cancelled instructions stayed alleged, and matched

**Who found it.** An independent, model-run test of size, load and limits, on `85bf3a9d`.

**How it showed.** After a bank had cancelled 14,500 payments, its counterparty was still shown over 5,000.

**The cause.** A withdrawal was dropped for want of room before the node looked for the allegement that it replaces.

**The fix.** One that replaces an allegement has an allowance more. Beyond even that, the allegement goes and no withdrawal is kept.

**Which test shows it.** `a_cancellation_ends_its_allegement_however_much_its_member_has_stored`, in `simulator/tests/agreement.rs`, failed without the fix. The test of bug 407 now measures the repeat of such a withdrawal, since the first must read the allegement in order to remove it.

**What it cost.** It needs format 6. With [2206](2206-cancelled-offers-hide-a-members-later-allegements.md), a member can store 16 MiB unasked in place of 8.
