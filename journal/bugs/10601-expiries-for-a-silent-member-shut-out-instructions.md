# 10601: expiries for a member that was down shut out new instructions

**Who found it.** An independent, model-run test under overload, on real processes.

**How it showed.** After 6,000 instructions had expired while their coordinator was down, each new instruction for it took 5 to 10 s, long after the load had gone.

**The cause.** Every round sent the first 256 owed expiries again, although the last round's were still in the outbox. The copies used up the 512 messages a second that a silent member may be sent.

**The fix.** Nothing is sent again within a second, and a silent member gets 100 a second. See [the pace of reminders](../the-pace-of-reminders.md).

**What it cost.** A member that is down has 6,000 expiries in its stream after a minute, where the sequencer would take them in 12 s. Once it is back it gets the rest at full speed. No format changed.

**Which tests show it.** The script 10601, `expiries_for_a_silent_member_trickle_out` and `what_is_on_its_way_is_not_sent_again_in_the_next_round`.
