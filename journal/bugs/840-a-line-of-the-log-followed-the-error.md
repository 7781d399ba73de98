# 840: a line of the log followed the error with which a node ended

**How it showed.** On a starved machine, `a_node_does_not_start_with_a_provider_that_could_be_forged` once failed because the last line of standard error was from the log. Scripts read that line for the error's code.

**What caused it.** A node's other threads could still log after the error had been printed.

**How it was fixed.** The process keeps standard error locked from then on (`harbourline/src/failure.rs`).

**Which test shows it.** `no_line_of_the_log_follows_the_error_with_which_a_process_ends`, in the same file, fails without the lock.

**What it cost.** What those threads would have logged in the process's last moment is not printed.
