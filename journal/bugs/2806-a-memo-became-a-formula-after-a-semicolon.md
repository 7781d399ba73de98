# 2806: a memo became a formula after a semicolon

**Who found it.** An independent, model-run test of public bug reports.

**How it showed.** The memo `invoice 7;=1+1;` gave a spreadsheet that splits at semicolons a formula.

**The cause.** Only a cell's beginning was looked at.

**The fix.** Text after a semicolon, a tab or a line's end gets the apostrophe too. Quotes alone would not do, since a reader that splits only at semicolons does not meet them at the start of a cell.

**Which test shows it.** `csv_has_no_formula_wherever_a_spreadsheet_splits_it` failed without the fix.

**What it cost.** Such a memo differs from the original in CSV. JSON has it unchanged.
