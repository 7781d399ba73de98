# 4204: a description that names a currency was refused

**Found by** an independent, model-run test of the fix of [4100](4100-stray-quotes-gave-a-row-without-an-amount-the-next-one.md), which caused it.

**How it showed.** `import` refused a sound file in which a description of two lines began with `Bund 2031, EUR, fixed rate`.

**Cause.** A known instrument within the quotes was enough to make a line a row.

**Fix.** It counts only beside a bare number in the amount's column. An owner still counts by itself.

**Test.** The script, which `scripts/test` runs. It was broken before the fix.

**Cost.** `Bund, EUR, 2031` is still refused, since it reads as a row. A torn row without an amount passes if the next one's owner is unknown too.

**Known issues that it leaves:** [4502](4502-a-description-with-a-currency-and-a-year-is-refused.md).
