# 3480: stray quotes gave a holder the next row's amount

**Found by** an independent, model-run test of the fix of [3222](3222-an-address-of-two-lines-was-refused.md), which caused it.

**How it showed.** One name had lost its closing quote, and the next, which had a comma, its opening one. `import` issued the first holder
the second's amount and the second nothing, and exited with 0.

**Cause.** The first and last lines of a quoted cell were split at every separator. One within a name shifted the columns, so the line no
longer read as a row.

**Fix.** On both lines, the cell that the quote belongs to is tried at every length.

**Test.** `stray_quotes_join_no_rows_whose_cells_have_the_separator_in_them` in `crates/input/src/csv.rs` failed before, and passes. The
tester's script holds.

**Cost.** A few more sound cells of several lines can be read as two rows, and refuse the file. The message says to take the line break out.
