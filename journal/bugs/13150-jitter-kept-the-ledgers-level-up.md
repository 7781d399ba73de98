# 13150: jitter kept the ledger's level up, far below capacity

**Who found it.** A run on 20 machines in three sites.

**How it showed.** At a mean of 14,000 trades a second, one hiccup was followed by six seconds in which 28 to 45% were refused. The counterparty's twins were about half idle, and the same load later passed whole.

**What caused it.** The level was the ledger's. Its delay was the median member's wait times 1.5, plus that of the last commit, and was steered to 80 ms. Across sites that sum is 30 to 80 ms with no queue at all,
so a level that had once begun was held by jitter: the median member waited 10 to 30 ms in those seconds. A stall is excused only for 10 s after the delay was last below 60 ms, so some hiccups may have had no excuse either.

**The fix.** The longer of the two waits counts, and not their sum. The aim is 140 ms, and a level begins at 210. [The decision](../a-level-that-holds-still.md) has the rest.

**What it cost.** Under a real overload, what gets in waits longer at each pass.

**Its test.** `a_hiccups_level_ends_within_a_second_although_jitter_keeps_some_delay`, in the controller. It was not run against the old one, whose aim its jitter equals. **The fix has not been run on separate machines.**
