# 873: a command that had made up its id invited a second payment

**How it showed.** It was found by reading, and then on real processes. `submit` was given no `--id`, and its output went to a full disk. The trade committed, and the command failed with "Cannot write the result. Send it somewhere else", with neither the id nor the outcome.
And though an error that leaves the outcome open has named the id since [204](204-an-expired-token-hid-a-trade.md), its last line was still "Trying the same again can help". The same command makes up another id.

**What caused it.** Both sentences were written for commands that are safe to repeat.

**How it was fixed.** If a trade's status cannot be written, the error begins with its id and where it stands. If the command has made the id up, the last line says that a retry needs that `--id` (`harbourline/src/failure.rs`).
With `--json`, `retryable` still speaks of a call under the same id, which is in the message if anything may have been sent.

**Which test shows it.** `a_command_that_has_made_up_its_id_invites_no_second_payment` in `harbourline/tests/api/command_line.rs` failed without the fix.

**What it cost.** Nothing.
