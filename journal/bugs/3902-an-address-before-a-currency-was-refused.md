# 3902: an address before a currency and a value was refused

**Found by** an independent, model-run test of the fix of [3800](3800-a-stray-quote-after-an-amount-swallowed-its-row.md), which caused it.

**How it showed.** `import` refused a sound file in which an address of two lines came before the cells `EUR,9950`.

**Cause.** `London,EUR,9950` named a known instrument, and so counted as a row.

**Fix.** A line within quotes counts as a row only if its owner is a party.

**Test.** The script, which `scripts/test` runs. It was broken before the fix.

**Cost.** A row with an unknown owner passes for text if it lies between two stray quotes.
