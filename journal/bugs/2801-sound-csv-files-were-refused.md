# 2801: sound CSV files were refused for a false reason

**Found by** an independent, model-run test of `85bf3a9d` that began from public bug reports.

**How it showed.** A heading of two lines, a title with the cell `Holder`, and lines that end with a carriage return alone each got a
misleading refusal.

**Cause.** The header was sought among pieces split at line feeds, and the first with the required columns was taken.

**Fix.** A whole record is read from each line's start, and the header's quotes are checked like a row's. A lone carriage return ends a
line. For `import`, a line that names one column is a title if a later one names more. To take the line with the most columns was rejected,
since it could drop the first of two tables.

**Test.** `rows_keep_their_lines_however_a_spreadsheet_has_saved_them` in `crates/input/src/csv.rs` failed before, and passes. The tester's
script holds.

**Cost.** None.
