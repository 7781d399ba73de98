# 331: `govern --dir BUNDLE` dropped `this_machine`

**How it showed.** It was found by reading, and the test below showed it. After a change that rewrites `cluster.toml`, the folder was no bundle any more, and `run` would refuse it.

**Cause.** The file was made anew from the consortium's, and only the ledger's id was carried over.

**Fix.** `this_machine` is carried over too.

**Tests.** `a_bundle_in_which_a_change_is_recorded_stays_a_bundle` in `harbourline/tests/machines.rs`.

**Cost.** None.
