# 8200: an opened account was unknown at a busy twin

**Who found it.** [A reading](../reviews/review-tests-freezes-and-the-bookkeeper.md) of `ced24ee0`. No release had it.

**How it would show.** One twin confirms that an account is open, and the other then refuses it for good with `UNKNOWN_ACCOUNT`.

**The cause.** A call notes how many accounts have been opened, and lets that error stand if the count is the same once the node has caught up. [The bookkeeper](../the-bookkeeper.md) made the rows lag that count by a batch. It is the cause of 7403 again.

**The fix.** The count that calls read is raised only once the batch's rows can be read.

**Which test shows it.** The simulator's seeds of accounts, by the check that 7403 has too. They compare the count with the batch that the rows have reached. The node's own use of the count is still only read.
