# 2802: a fund's units were imported a thousand times too small

**Who found it.** An independent, model-run test of `85bf3a9d` that began from public bug reports.

**How it showed.** A register had `1,500.000` under the heading `Units`, for a fund with three decimals. The holder got 1.500.

**The cause.** Our column `units` counts the smallest unit, and a fund's register means whole ones. The column was read as an amount with no decimals, and that reader drops a fraction's zeros, which were the only evidence.

**The fix.** `number::count` refuses any decimal point if the instrument has decimals, and the message says to call the column `quantity`. With no decimals both readings agree, so `1500.00` is still taken.
Renaming the column was ruled out, since the manual shows it. A bare `1500` under it still means what the manual says.

**Which test shows it.** `a_column_of_smallest_units_takes_no_amount_that_has_the_instruments_decimals`.

**What it cost.** Nothing.
