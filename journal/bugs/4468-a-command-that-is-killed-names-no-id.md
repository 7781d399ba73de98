# 4468: a command that is killed names no id

**Who found it.** A model's reading of the fix of bug 2711, which leaves it.

**How it showed.** A command without `--id` that is ended by SIGKILL or SIGHUP names no id, although its trade may commit.

**Fix.** The id is printed before the trade is sent. For people it is a note on standard error. With `--json` it is the first field of the result, which is flushed before the send, and the other fields follow on the same line.

| option | what it breaks |
| --- | --- |
| A line on standard error | Scripts that take all of standard error for the error's JSON, and those that merge the streams. The second kind would fail only after the trade has committed |
| `--json` needs `--id`, as the study proposed | Every script that gives no id, although before anything is sent |
| **The result's first field** | Standard output has `{"trade_id":...}` after a failure, where it was empty |

**Test.** `an_interrupted_command_names_the_id_that_it_has_made_up` now sends SIGKILL too, with and without `--json`. Its script holds.
