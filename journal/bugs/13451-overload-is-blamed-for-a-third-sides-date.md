# 13451: overload is blamed for a third side's date

**Who found it.** An independent check of a record under floods. Format 7 has it too.

**How it shows.** One of three sides dates a trade for tomorrow, beyond the others' deadline. Under overload, a side that has no leg with it is told `OVERLOADED_UNTIL_DEADLINE`, although no ledger could have settled the trade. No money moves.

**The cause,** from reading. [The function that says why time ran out](../why-time-ran-out.md) counts only dates that its node has heard of. It is what remains of 10201.

**It is open, and no fix has been tried.** The coordinator could pass on that a date stood in the way.

**Which test shows it.** Its script, which is expected to fail.
