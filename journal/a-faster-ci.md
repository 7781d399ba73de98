# A faster CI

**The problem.** `scripts/test` took 1,262 s on 32 cores at `72e20d23`, and timed none of its steps. It ran clippy, the build, 79 test programs, the outside check and the scripts of known issues one after another.

**The decision.** All tests run in one pool under cargo-nextest, and everything else runs beside them.
