# Bug 993: with a million instruments, each change of the registry stopped commits for 2 s

The directory was one row. Each node wrote it again for every change, and decoded it on its API's thread for every `GetRegistry`, which each sealing client called once a minute.
Pruning, each page of reconciliation, the feed, the console and four commands read all of it too.

It is now [stored by the row](../a-directory-by-the-row.md), and all of those look up only what they need. `what_a_node_writes_for_a_change_does_not_grow_with_the_directory` checks the cause.

**The script has not yet held in one run.** It allows gaps of half a second, and had four busy cores. A quick build stopped for 0.6 s at the change, and for 0.3 s at four fetches of the whole registry.
After [bug 1220](1220-sequencers-write-the-whole-registry.md) was mended, a debug build stopped for 0.1 s and 1.0 s. A whole answer is read on another thread, but is probably still encoded on the API's.

A ledger of format 4 has the stall until it is upgraded, since the earlier release must be able to read its stores.
