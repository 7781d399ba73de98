# 2708: a missing reference swallowed the hold

**Found by** an independent, model-run test of a custodian's week.

**How it showed.** `offer deliver --reference $EMPTY --hold` made an offer named `--hold`, without a hold, and the bonds left.

**Cause.** The option had `allow_hyphen_values`. No other has.

**Fix.** It is taken off.

**Test.** `a_flag_is_not_taken_for_the_name_of_an_offer` in `crates/harbourline/tests/api/names.rs` failed before, and passes. The tester's
script holds.

**Cost.** A reference that begins with a hyphen is now written `--reference=-17`.
