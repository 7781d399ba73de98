# 2030: the dependencies have had no full audit

**This bug is open.** [A review](../reviews/advisories-of-dependencies.md) looked up 29 crates. `cargo deny check advisories` would cover all, but it fetches RustSec's database from GitHub, and the project's builds reach only package registries. A search of the lists of those registries' packages, and of Debian's, found none that carries the database.

**Which test shows it.** `the_full_run_checks_every_dependency_for_advisories` is expected to fail.
