# Review: the outside check's own changes

The check's other runs had never been made on format 7, and several rules failed on behaviour that the manual describes. A model that wrote none of the mends read
each change to `checks/promises` from `6c8389d8` to `e6d01814`, and set it beside the manual. Nothing was run for this reading. The judge still calls a rule untested unless it catches its forgeries.

| change | as strict? |
| --- | --- |
| F2: the throttled note | **Stricter.** The old episode hid a note that a later one had replaced, so no sequencer asked for it. Two episodes now hide one that counts, and a sequencer must name that very note |
| R4 and P1: a token that may only act | Stricter. Its answers must now lack legs |
| H2: the bids | Stricter. Auctions go on until the bids have met three times |
| R12: a fail whose deadline passed in flight | Yes. It is demanded on the deadline's day, and forbidden on the later one |
| I10: `REFUSED` after the coordinator's own call was refused | Yes. It needs that call in the record, and a trade that never settled |
| I16: `POSTPONED` behind another instruction | **Wider than the manual.** It counts every older or smaller pending instruction of the sender, even one that is held or not yet due, and does not ask how long ago the side was released. A needless postponement of a sender with such a book would pass. The rule has since been narrowed to those that are due and neither held nor suspended. The time of the release was the manual's mistake: nodes do not go by it |
| I19: a starved node | Yes by the manual's new sentence. But one quarter of a second at any node excuses a whole standstill, so only a quiet machine tests this rule |
| I9, A5, R11 and two JSON fields | Only in upgrade runs. I9's excuse ends at the upgrade. R11 compares no messages during all of such a run |
| an upgrade run's calendar | **Narrower.** The old build sets it, so such a run can no longer begin at format 4. The saved cluster of format 4 is still upgraded by `scripts/test` |
| all are killed and disks are lost | Yes. It first waits for a note, without which [the halt is documented](../../docs/limits.md#availability-and-time) |
| the load's ticket after a lost log | Yes. The load no longer runs against frozen accounts, and N208 now asserts what those do |
| the slow bucket's pieces | Yes. The rate is the same, and is now kept |
| shares of one run | Yes. A breach in any share counts, and each forgery must be caught in one |
| later: C3, a late correction | Yes. It excuses only a `Coordinate` of a trade that was given two lists of sides, once that party's instruction has expired |
| later: `62b9036b`, `2ca207f2` and `ec5cb604` | I16 is narrower, and its forgery avoids only what the rule rightly excuses. An upgrade run now begins only at format 6 |
