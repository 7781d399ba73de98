# 2900: an import at a lagging twin issued a hundredth of a position

**Found by** an independent, model-run test of privacy and consent.

**How it showed.** Governance gave EUR two decimals while one replica was cut off. An import of 1500 EUR there issued 1,500 units, and exited with 0.

**Cause.** `look_up` had the replica catch up only if a name was missing, although the details of a name can change. `--consent` listed
mandates without catching up either. And `catch_up` did not note its offset, so the next read could go to a twin that was behind it.

**Fix.** `look_up` always catches up, and the client then reads nothing older. `import` and `--consent` begin with it, and the gateway
prices through it. Only what is displayed uses `look_up_as_read`, so that balances can be shown while the sequencers are down.

**Test.** `a_replica_that_hears_nothing_from_the_log_decides_nothing` in `crates/harbourline/tests/api/names.rs` pauses the sequencers.
Before the fix, `look_up` answered. The tester's script holds.

**Cost.** Each `look_up` takes a round trip to the log, and fails while the log is down. No format changed.
