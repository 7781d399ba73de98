# 2609: a member that was down held up allegements to others

**Who found it.** An independent, model-run test of `85bf3a9d`.

**How it showed.** Behind 60,000 allegements for a member that was down, rings with a healthy one were never matched.

**The cause.** The link refused those allegements again and again, and their repeats filled the queues that all follow-ups share.

**The fix.** A follow-up that is addressed to a silent member waits in a queue with room of its own. It trickles out at 200 a second, which the sequencer takes without holding up the rest. The search for batches leaves out trades that need a silent member.

**Which test shows it.** `a_silent_member_is_sent_its_allegements_no_faster_than_the_sequencer_takes_them`.

**What it cost.** A silent member's allegements reach the log more slowly, and so do those of the same trades to healthy members.
