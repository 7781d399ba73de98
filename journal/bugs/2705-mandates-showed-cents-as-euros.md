# 2705: the table of mandates showed cents as euros

**Found by** an independent, model-run test of a custodian's week.

**How it showed.** A limit of 5,000.00 EUR was shown as 500000.

**Cause.** `mandate list` did not use `Quantities`.

**Fix.** It does, and a mandate's instruments share a row only if they have the same decimals.

**Test.** `the_table_of_mandates_has_each_instruments_decimals` in `crates/harbourline/tests/api/command_line.rs` failed before, and passes.
The tester's script holds.

**Cost.** One look-up.
