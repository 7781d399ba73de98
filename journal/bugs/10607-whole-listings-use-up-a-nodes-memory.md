# 10607: whole listings use up a node's memory

**It is open, and no fix has been tried.**

**Who found it.** An independent test of the limits.

**How it shows.** With a million instruments, eight listings of the registry at once took a node from 130 MiB to 1.5 GiB.

**The cause.** Each answer is built whole before it is counted against the token.

**A likely remedy.** Count it page by page, or build one at a time.

**Which test shows it.** Its script, which is expected to fail.
