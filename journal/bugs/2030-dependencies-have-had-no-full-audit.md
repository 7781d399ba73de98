# 2030: the dependencies had had no full audit

[A review](../reviews/advisories-of-dependencies.md) had looked up 29 crates. `cargo deny check advisories` would cover all, but it fetches RustSec's database from GitHub, and the project's builds reach only package registries.

**What closed it.** A study of `1d234e7d` matched all 529 crates against the database of 1 January 2027. It found three more: `chrono` and `humantime` are unmaintained, and `cookie` has RUSTSEC-2026-0594. [SECURITY.md](../../SECURITY.md#dependencies) has the result, and how a user repeats the check.

**What was rejected.** A copy of the database in the project would be stale within a week, and CI would then vouch for what it does not know. So the test that expected CI to check advisories is gone.

**What could not be replaced.** `object_store` needs both `chrono` and `humantime`, so giving up our own use of `humantime` would take nothing out of the binary, and would change which spans the command line reads. `cookie` comes with the browser tests' driver.
