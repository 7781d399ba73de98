# 2069: R12 wanted a fail for a cancelled instruction

**Who found it.** Runs of the outside check with seeds 31743 and 174515.

**The cause.** The rule excused an aborted attempt only if the cancellation had an earlier offset. [The manual](../../docs/integrate/statements.md) says that an instruction which was cancelled before the close is no fail.

**The fix.** The rule now says the same. This loosens it, and it has had no second reader.

**Which test shows it.** The records of those runs were not at hand. A new `governance` run of seed 174515 held R12 under both rules, with 1,987 cases, and all three forgeries were caught.
With one cancellation in that record moved to its abort's offset, the old rule failed and the new one held. So the cause of the two first failures is inferred, not seen.

**What is not mended.** The `wide` and `extended` runs were not repeated. The new run broke I19 in 6 of 7 cases: instructions ended as `OVERLOADED_UNTIL_DEADLINE` although no call had been stopped.
The load average was over 160 on 32 cores, and since the fix of 941 a starved node reports overload. That is a guess, and was not traced.
