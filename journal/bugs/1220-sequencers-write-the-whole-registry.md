# Bug 1220: sequencers write the whole registry

With the directory stored by the row, the script of [bug 993](993-a-large-registry-stalled-trades.md) still saw commits stop for 0.6 s. I first took that for the busy machine.
But in twelve changes in a row, the first had a gap of 732 ms and no other more than 60.

A change closes the log's first segment, and each replica then makes its reserve, which is twice the size of the registry. All wrote some 58 MB at the same entry.
The first reserve now grows by 1 MiB with each write. One that has been spent, or that an earlier run has left, is still refilled at once, so that no entry takes its room.

**Two siblings are open.** Both were found by reading.

- The archive stores the whole registry as one object after each change, and reads it back every ten seconds of a busy log. `govern` waits for that upload, which is probably why listing one instrument among a million takes over a second.
- A replica writes its whole base again when it discards a segment that has a change. That is on the thread that syncs the log, and it was not timed.
