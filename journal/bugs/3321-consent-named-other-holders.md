# 3321: `import --consent` named other holders to its node

**Found by** reading the code for the kind of [2901](2901-a-sealed-trade-named-its-hidden-legs.md).

**How it showed.** A holder's node was sent the owners and instruments of every row, also those of other members.

**Cause.** The whole file is checked, and its names were looked up for that.

**Fix.** `import` checks the file against the whole directory, which names nothing.

**Test.** `consent_names_nobody_elses_position_to_the_node` in `crates/harbourline/tests/api/names.rs` failed before, and passes.

**Cost.** One call for each 10,000 names of the market.
