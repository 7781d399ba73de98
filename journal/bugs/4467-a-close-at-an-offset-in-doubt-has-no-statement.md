# 4467: a close at an offset in doubt has no statement

**Who found it.** A model's reading of the fix of bug 2414, which leaves it.

**How it showed.** After a fork with a slow clock, a day whose close both histories may have used has no statement.

**The cause.** The node refuses an exact read there, since it cannot tell which history the client has the offset from.

**The fix.** A statement asks about a time, in the history that was kept. So `Client::balances_at` reads the last shared offset, and adds the stream's movements up to that time. The command line and the gateway both use it.
A new kind of read at the node was not built: pages of it would have had to carry the exemption too.

**Which test shows it.** Its script, which now checks the balances and movements of that day and the next. It does not run a gateway.
