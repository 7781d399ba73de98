# 2711: an interrupted issue named no id

**Found by** an independent, model-run test of a custodian's week.

**How it showed.** Ctrl-C ended `issue` without a word. The trade committed, and the same command issued the cash again.

**Cause.** The made-up id was shown only with an outcome or an error.

**Fix.** While a trade is handed in, SIGINT and SIGTERM end the command like a timeout: with `UNAVAILABLE`, the id and the expiry. Printing
the id beforehand was rejected, since scripts take all of standard error for JSON.

**Test.** `an_interrupted_command_names_the_id_that_it_has_made_up` in `crates/harbourline/tests/api/command_line.rs` failed before, and
passes. The tester's script holds.

**Cost.** None. A command that is ended by another signal still names nothing, so a script should give `--id`.

**Why that stays.** SIGKILL cannot be caught. SIGHUP means that the terminal has gone, and a handler for it would end a command that runs under `nohup` (argued).

What is left is now bug 4468.
