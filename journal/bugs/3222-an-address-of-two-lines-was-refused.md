# 3222: an address of two lines was refused

**Found by** an independent, model-run test of the fix of 2800.

**How it showed.** A sound file with such an address, and three more cells after it, was refused.

**Cause.** That fix counted the later cells towards the width of the address's last line.

**Fix.** That of [3221](3221-a-stray-quote-swallowed-short-rows.md). The last line counts only if its closing quote would stand in an unused
column, and the row does not need the cells after it.

**Test.** `an_address_of_several_lines_is_read_wherever_it_stands` in `crates/input/src/csv.rs` failed before, and passes. The tester's
script holds.

**Cost.** It caused [3480](3480-stray-quotes-gave-a-holder-the-next-rows-amount.md).
