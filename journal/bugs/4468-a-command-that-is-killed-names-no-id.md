# 4468: a command that is killed names no id

**Who found it.** A model's reading of the fix of bug 2711, which leaves it.

**How it showed.** A command without `--id` that is ended by SIGKILL or SIGHUP names no id, although its trade may commit.

**Why it stays.** SIGKILL cannot be caught, so the id would have to be printed first. That breaks scripts which take all of either stream for JSON. A handler for SIGHUP would end a command under `nohup` (argued). No fix has been attempted.

**Which test shows it.** Its script, which is expected to fail.
