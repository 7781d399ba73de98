# 2903: a running `updates` kept old decimals

**Found by** an independent, model-run test of privacy and consent.

**How it showed.** After governance had given EUR two decimals, `updates --follow` went on showing 123.45 as 12345.

**Cause.** It kept what it had looked up for ever.

**Fix.** It looks up the instruments of each batch, at a replica that has read that batch.

**Test.** `a_running_stream_of_updates_takes_up_new_decimals` in `crates/harbourline/tests/api/command_line.rs` failed before, and passes.
The tester's script holds.

**Cost.** One look-up for each batch that has amounts, and none with `--json`.
