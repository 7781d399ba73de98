# 4502: a description with a currency and a year is refused

**Who found it.** It was left by the fix of [4204](4204-a-description-that-names-a-currency-was-refused.md), and a model-run test of such remainders showed it.

**How it shows.** A file whose quoted description of two lines began `Bund, EUR, 2031` was refused for a stray quote.

**The cause.** That line reads as a row with an instrument and an amount.

**Fix.** The reader no longer guesses: see [rows are counted](../rows-are-counted.md).

**Which test shows it.** Its script, and `a_cell_of_several_lines_is_read_only_if_the_count_of_rows_agrees`.
