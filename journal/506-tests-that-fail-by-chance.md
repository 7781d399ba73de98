# Bug 506: tests that could fail by chance, or hang

**How it showed.** Under `checks/breaches/jitter.c`, which stalls threads and syncs, several tests failed although the system had kept its promises. Others waited with no deadline.

**What caused it, and how it was fixed.**

- `governance/main.rs` asked `status` once. It now asks until the same answer comes, within the usual patience.
- `support/trading.rs` unwrapped an error that the API calls retryable. It now tries again on those errors alone.
- `hostile/thief.rs` and `hostile/quotas.rs` waited with no deadline, and now have one.
- `scripts/test` gives every test binary and the outside check a deadline, so a hang fails with a name.

**Which test shows it.** These are changes to tests. The test of lasting overload failed because of [bug 209](209-expiry-said-under-overload.md), which was the system's fault.

**What it cost.** Nothing.
