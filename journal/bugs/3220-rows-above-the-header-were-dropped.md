# 3220: rows above the header were dropped

**Found by** an independent, model-run test of imports.

**How it showed.** A file had been sorted with its header. `import` dropped the positions above that, and exited with 0.

**Cause.** Every line before the header was taken for a title.

**Fix.** One rule says whether a line may be a row: each required column has a single word, and for `import` it has an instrument and an
amount with a digit. Such a line above the header refuses the file.

**Test.** `a_row_above_the_header_is_not_taken_for_a_title` in `crates/input/src/csv.rs` failed before, and passes. The tester's script
holds.

**Cost.** A title that reads as a row, such as `Parties,2027`, must be deleted. The message says so.
