# An independent test of the fixes to ranks and bars

It read 042ce2b9, 1b25d008, 4c58b735 and 3dbefeec, and ran 088d7658 as real processes. It found 12650 to 12654, all from 1b25d008. Format 7 passes their scripts.

## The changed tests

- **The test of a suspension's pages in `priorities.rs` is weaker in one respect.** It held the node's own messages back, and demanded that exactly 61 rows hear of a new suspension. Now the scheduler may tell them, and 61 is only a minimum. That follows the design, but 12652 and 12653 lie in what was given up. It is wider otherwise: three bars, three pairs of ranks and a restart. It has no pair within normal or low rank, which is 12650.
- The new test of what is still stopped shows only that the other payment settles in the end. It accepts 12651.
- The test of 9901 is stricter: it must pass, and read the whole book.
- The witness of priorities is stricter, and the move of `instruct_all` changes nothing.
- The scripts of these bugs are as they were added.

## What held

- Two recorded loads under faults, with 78,000 calls, one with floods. The only breaches were those that the checker ascribes to 10200, 10201 and 10204.
- A resumption, a freeze and a suspension over an open book. One alarm was the checker's: a coordinator's `Instruct` thaws its coordination too, as the manual has it.
- Twice, an upgrade from format 7 with 1,500 barred instructions of all ranks, 1,500 more, and 34 changes of four bars, while a twin was killed nine times. All settled, no low one went early, and the twins' streams were alike.
- 2,000 high priorities from format 7, some dated, and 1,000 from format 8, funded in eight steps. They settled exactly in order.
- With 60,000 instructions, a freeze and an opening held up other payments for under 0.2 s, and an opening just after the upgrade for 0.85 s.
- Scripts 10000, 10001 and 10306. In the last, the other holder waits 21 s, whether or not the silent one is up.

Scripts 10602 to 10604, 10606, 10610 and 10611 were not run, and 4c58b735 had no directed run.
