# Bug 993: with a million instruments, each change of the registry stopped commits for 2 s

The directory was one row. Each node wrote it again for every change, and decoded it on its API's thread for every `GetRegistry`, which each sealing client called once a minute.
Pruning, each page of reconciliation, the feed, the console and four commands read all of it too.

It is now [stored by the row](../a-directory-by-the-row.md), and all of those look up only what they need. `what_a_node_writes_for_a_change_does_not_grow_with_the_directory` checks the cause.

**The script did not hold at first.** It allows gaps of half a second, and had four busy cores. A quick build stopped for 0.6 s at the change, and for 0.3 s at four fetches of the whole registry.
After [bug 1220](1220-sequencers-write-the-whole-registry.md) was mended, a debug build stopped for 0.1 s and 1.0 s. A whole answer was read on another thread, but measured, encoded, freed and copied on the API's, which a quiet node's core shares.
Any read's answer of 1 MiB or more is now encoded and freed elsewhere, which also covers public keys, balances and reconciliation. The JSON gateway no longer copies it.
Keeping the names encoded from the start would have saved memory too, but only for this one call. The script now holds, with 0.1 s for each of its three gaps.

A ledger of format 4 has the stall until it is upgraded, since the earlier release must be able to read its stores.
