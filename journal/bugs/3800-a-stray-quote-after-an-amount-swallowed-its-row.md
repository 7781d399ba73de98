# 3800: a stray quote after an amount swallowed its row

**Found by** a model-run reading of the fix of [3480](3480-stray-quotes-gave-a-holder-the-next-rows-amount.md).

**How it showed.** With the rows `a,XS1,100,"North` and `m,XS1,200"`, the second became part of the first one's note, and no error was given.

**Cause.** Since [3222](3222-an-address-of-two-lines-was-refused.md), a cell's last line counted as a row only if the quote closed in an unused column.

**Fix.** Every column is tried. The rule of [3482](3482-add-parties-refused-an-ordinary-address.md) keeps addresses readable.

**Test.** `a_stray_quote_swallows_no_row_whichever_column_closes_it` in `crates/input/src/csv.rs` fails without it.

**Cost.** That of 3482.
