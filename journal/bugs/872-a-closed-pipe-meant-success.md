# 872: a command whose reader had gone exited with 0

**How it showed.** It was found by reading, and then on real processes. `submit` exited with 0 for a trade that had aborted, if whatever read its output had ended first. By the same code `status` did so for a halted ledger, `reconciliation` for books that differ, and `replay` for a broken guarantee.

**What caused it.** The one function that prints a result ended the process with 0 at a broken pipe, before the command had come to its exit code.

**How it was fixed.** The command goes on to its own exit code. Only `updates` and `demo`, which may never end and have no verdict to give, still stop there (`harbourline/src/output.rs`).

**Which test shows it.** `a_reader_that_has_gone_changes_no_exit_code` in `harbourline/tests/api/command_line.rs` failed without the fix.

**What it cost.** Nothing.

**A second reader** looked for other commands that print for ever, and so would now outlive their reader, and found none.
