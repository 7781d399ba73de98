# 4466: the feed records no gap for a pruned offer that never settled

**Who found it.** A model's reading of the fix of bug 2403, which leaves it.

**How it showed.** The feed records no gap for an alleged offer that a feed of format 4 passed over, if it was withdrawn and has been pruned. A party's own offer stayed in the node's listing in two tries.

**Why it stays.** No exact fix exists. The tables and the node's answers are the same as if the offer had never been made. A gap for all pruned time would be false for every party without offers (argued), and has not been tried.

**Which test shows it.** Its script, which is expected to fail.
