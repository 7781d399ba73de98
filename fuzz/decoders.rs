//! Runs the target that `FUZZ_TARGET` names. `scripts/fuzz` sets it.

#![no_main]

use std::sync::LazyLock;

use fuzzing::Target;

static TARGET: LazyLock<&Target> =
    LazyLock::new(|| Target::named(&std::env::var("FUZZ_TARGET").unwrap_or_default()));

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    (TARGET.run)(input);
});
