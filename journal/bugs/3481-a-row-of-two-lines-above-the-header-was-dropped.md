# 3481: a row of two lines above the header was dropped

**Found by** an independent, model-run test of the fix of [3220](3220-rows-above-the-header-were-dropped.md).

**How it showed.** A file had been sorted with its header, and the rows above that had addresses of two lines. `import` dropped them, and
exited with 0.

**Cause.** Each line above the header was judged by itself, and neither half of such a row reads as one.

**Fix.** The whole record that begins on each line is judged too.

**Test.** `a_row_of_several_lines_above_the_header_is_not_taken_for_titles` in `crates/input/src/csv.rs` failed before, and passes. The
tester's script holds.

**Cost.** None known beyond that of 3220.
