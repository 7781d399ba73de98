# Bug 899: a repeated revocation undoes a grant that was on its way at the order

**This bug is open.** A second reader of [282](282-a-grant-was-answered-and-then-undone.md) suspected it.

**How it shows.** A replica that has not read a revocation sends a new grant while the log stands still. The log is resumed within the ten seconds for which that send lasts, and has the grant before its twin has repeated the revocation. The grant is revoked.

**Which test shows it.** `a_repetition_leaves_a_grant_that_the_resumed_log_has_before_it`, in `simulator/tests/hostile/withdrawals.rs`, is expected to fail.
