# 3761: a coordinator kept a deadline that had been extended

**Who found it.** The simulator, in seed 180000000033, with tiny allowances. It has not been shown on real processes.

**How it showed.** A side extended its deadline in time, before the coordinator had filed. The trade still expired at the old deadline.

**The cause is unproved.** The coordination ended exactly at the side's old deadline, and the sides followed. The guess is that the extension found no room in an allowance at the coordinator's node, while something with the old deadline stayed.

**What failed.** A staged trade of two sides did not show it, with the allowance for allegements, for contributions or both used up, and three timings. The seed has three sides, a date and holds, and tiny caches and windows too. No fix has been tried.

**Which test shows it.** `a_trade_outlasts_a_deadline_that_was_extended_before_its_coordinator_filed` is expected to fail. It names the seed, so a change of timing can make it pass without a cure.
