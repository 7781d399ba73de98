# 10507: a frozen instruction could not be given again with its present controls

**Who found it.** An independent, model-run test of the operator's tools, on real processes.

**How it showed.** An instruction's hold and priority had both been amended. After a resumed log, the repeat that matched its status got `ID_CONFLICT`, and it stayed frozen.

**The cause.** The stated hold was replaced by the first one alone. With the present priority, that was neither the first controls nor the present ones.

**The fix, its cost and its test** are those of [12004](12004-a-refused-repeat-had-thawed-its-offer.md): both holds are tried, as for an offer. The script is 10507.
