# 3221: a stray quote still swallowed short rows

**Found by** an independent, model-run test of the fix of 2800.

**How it showed.** Rows without their optional last cell vanished between two stray quotes, and `import` exited with 0.

**Cause.** A line counted as a row only if it reached the last column that is read.

**Fix.** The lines of a quoted cell are judged by the rule of [3220](3220-rows-above-the-header-were-dropped.md), and not by their width.

**Test.** `a_stray_quote_swallows_no_row_that_leaves_out_its_last_cells` in `crates/input/src/csv.rs` failed before, and passes. The
tester's script holds.

**Cost.** `govern add-parties` takes any two single words for a name and a host. So it refuses a sound file in which an address has a
middle line such as `Boston, MA`. That was [3482](3482-add-parties-refused-an-ordinary-address.md).
