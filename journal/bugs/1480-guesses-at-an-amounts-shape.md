# Bug 1480: guesses at an amount's shape let others through

The fix of [1261](1261-an-unquoted-separator-cut-an-amount.md) joined an amount to the unused cell after it, and refused the row if the two made a number that we could read.
So whatever we could *not* read passed, cut short: `12,34,567` as 12, `1500,125` with two decimals as 1500, and `1,500 EUR` or `1,2E+9` as 1. The test was the wrong way round.

**The rule now.** A comma between two digits, outside quotes, never parts a number from an unused column. It is in the reader of CSV, and knows nothing of amounts.
Only a date is let through beside a number, because files of positions often have one there. A mistake in that exception refuses a sound file, where a mistake in the old test imported a wrong amount.

| option | why not, or why |
| --- | --- |
| Teach the old test more shapes. | It had been mended twice, and each time another shape was left. |
| Demand as many cells as the header has. | `12,34,567` under `amount,note,desk` has just as many. |
| Judge by the other rows. | A file may have one row. |
| Refuse unused columns in files with commas. | That is sound, but refuses most exports. |
| Refuse digit, comma, digit at a number's edge. | **Chosen.** It also refuses a sound `2500,99.5` under `quantity,price`. The message gives three ways out. |

The old message advised quotes, but `"100",101.25` was refused all the same, since the `csv` crate's reader does not say which cells had them. We now call its parser, `csv-core`, which does.

**Siblings.** `govern add-instruments` read a coupon of `2,5` under `coupon,decimals` as five decimals. A number that a row may lack is therefore checked at both edges.
`1,234,` under `price,amount` was read as an amount of 234: a row with too many cells is now refused if any unused cell is filled. A file of parties has no numbers, and we read no other CSV.

**What no rule can see.** A row may split an unused cell at several commas, leave out as many cells at its end, and so put a number and then a word in the amount's column and the next. That is a sound row of another meaning.

`a_bare_comma_between_digits_never_ends_a_number` and `positions_are_imported_once_with_consent_and_a_wrong_row_imports_none` have the cases.

Of 169 ways to save small files of positions, instruments and parties, none was misread. Lines that end with a carriage return alone are still refused, and so are exponents.
