# Review: the day's changes for speed

An independent test read the changes up to `d5436d74`, with a draft of `8883bfea`, and ran them on real processes. It found no bug that they caused.

## The changed tests

These were read, and not run.

- **Levels and overload.** No test of the sequencer was removed or eased, and five were added. One helper's `AIM` became `QUEUE`, at the same 80 ms.
- **Dated turns.** The test in `controls.rs` is stricter: 300 releases at once, where it allowed 2 s.
- **Offers.** Near misses are also tested in full groups. `timers.rs` and the exchange table's tests assert what they did.
- **`recovery/space.rs`** reverses an assertion on purpose: a reader now catches up under overload.
- Format 8's digests were recorded again. Those of earlier formats are unchanged.

The manual still says that a level begins at 180 ms and aims at 80. The code has 210 and 140.

## What held

- Six records with twins, faults and, in five, floods: 208,417 calls and 39,544 commits. Two pruned their history, and two were upgraded from format 7 under traffic. Every rule on streams, atomicity, balances, offers, priorities, statements, receipts and canaries held, and no node ended by itself.
- Three times, one twin of each bank rewound its store after `resume-log`, once on an upgraded ledger. All calls were then given again. The twins' streams and listings were equal, and the past was unchanged.
- 332 near misses were the same as under the build before, also across an upgrade.
- A book of 300 deals went through a resumption, wipes, freezes, restarts and old disks.
- Killing the leader during one member's overload refused none of 9,600 unrelated trades.

The machine was very busy, so nothing here measures capacity.

## What broke

Format 7 has both.

- **13450.** Under load, two sides list different claims for a match 11 s before the record time.
- **13451.** Overload is blamed for a trade that a third side had dated for tomorrow.

A rewind back across the upgrade was not tested.
