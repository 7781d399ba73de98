# Bug 602: a full archive stayed full

**This bug is open, and its cause has not been shown. No fix was tried.**

**How it showed.** A harsh run of the outside check broke promise S11 at `69a560d`, with seed 11204, on a starved machine. The archive filled its disk while a member was down, whose keys were rotated twice meanwhile.
The member came back, the archive was pruned once, and trades went on. Within two seconds the archive was full again. For the next 80 s every upload failed for lack of room, and by the count of the leader's warnings so did every pruning.
Every member was up, and `PRUNING_HELD` was not raised. New trades were refused until the check gave the archive room. Nothing was lost.

**What may cause it.** This is from reading alone. `store_all` in `sequencer/src/archive.rs` sees to the reserve once for a whole batch of uploads, so a batch that is under way can take the room of both pieces and of the pruned segments.
If some member's anchor lags, pruning then has no room for what it must keep apart, and finds no segment that can go without that. Since the fix of [bug 138](138-a-pruning-cut-short-looks-like-a-gap.md), a round can give up a piece for its marker as well.

**Which test shows it.** None does at will. The same episode held in eight further runs, in five of which that member's keys were rotated on purpose. Two of those five were of `ac11f11`.

```sh
PROMISES_EPISODES='archive fills while' checks/promises/check target/release/harbourline 1 0 harsh
```
