# 2011: spaces hid a comma within an amount

**Who found it.** A review of 1480 named it, and an independent, model-run test of the known issues reproduced it at `85bf3a9d`.

**How it showed.** Before an unused column, `1, 500` was imported as 1.

**The cause.** `check_apart` looked at the two bytes beside the comma, while every other reader of a cell trimmed it first.

**The fix.** The check works on the same trimmed text as the parser of amounts. `"1"2,500` is refused by the first rule of [2800](2800-a-stray-quote-dropped-rows.md).
`1,25,"700"` under `price,amount,note` is still read as 25: the quotes show that 700 is a cell, and the row has just as many as the header.

**Which test shows it.** `spaces_beside_a_bare_comma_do_not_make_it_end_a_number`.

**What it cost.** A file with a space after each comma now needs quotes around an amount before an unused number, as one without spaces did.
