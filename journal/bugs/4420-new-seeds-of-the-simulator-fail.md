# 4420: new seeds of the simulator fail

**Who found it.** A sweep with `simulate --seeds 1000 --skip N`, for each thousandth N from 5,000,000 to 5,030,000, of which 55 seeds failed. A later one of 5,706 seeds at `1d234e7d` had 42 failures, and its 3,000 combined seeds gave 38 of them.

**The causes.** With the 37 that were still open from the first sweep, 79 were replayed. More than half were the simulator's own faults.

| seeds | whose fault | what it was |
| --- | --- | --- |
| 14 | the checker's | It called a plain instruction funded by its balance alone, although a high one was collecting that. It now subtracts what matched, due and unbarred high ones need, as the manual says |
| 10 | the checker's | It drew a ring whose parties were all one, and demanded that unfunded payments to oneself be netted. A ring now needs two parties |
| 7 | the checker's | After a resumption that lost nothing, it did not expect a node to take back all consent |
| 1 | the operator's | A second disaster came before the archive had the first order ([896](896-an-older-store-made-an-order-look-void.md)) |
| 12 | the shell's | A real node's calls share one read barrier at a time. The simulated ones each sent their own, and with tiny bounds pushed each other's out for ever. `nodes/barriers.rs` now does what the real shell does |
| 15 | the product's | Nodes dropped allegements: a side missed an expiry (6), a cancelled instruction stayed alleged (6), or a ring never netted (3) |
| 12 | the product's | A coordination that had logged its expiry was turned away |
| 3 | the product's | A date travelled as an offset |
| 3 | the product's | A revision rose after a release's last answer, an amendment was repeated without end, and a repeated cancellation left `cancel_requested` unset |
| 2 | the product's | Old disks lost commits, and a sequencer halted needlessly |

**How the mends were checked.** 46 of the seeds were replayed. The checker's mends change no run, and the 14 of those that they concern all passed with them alone. Shared barriers change nearly every run that has a barrier, so that a seed passes afterwards proves little:
so did 12 that show faults of the product. The seven that had flooded the log all passed.

**After the product's causes were mended,** the twelve seeds that were left passed, which again proves little. 1,344 new seeds were then run just after `379bb772`, of which a little over half were combined ones. 56 failed.

| seeds | whose fault | what it was |
| --- | --- | --- |
| 51 | the checker's | A deadline that is given as a date follows its day's close, and the witness took that for a late copy of a change. Seven were read, and the rest have the same message |
| 3 | the checker's | A low payment now waits behind plain instructions, which the model of wake-ups did not know |
| 1 | the checker's | In 180022000343 the run ended while a node was still showing the freeze, two timers at a time. It now waits for that, for 30 s at most |
| 1 | the product's | In 180022000364 a replica had read a party's coordination, but not its instruction on hold. It found no hold to lift, sent the release without that, and answered success. `f04456cb` has it catch up first. Our first guess, a late copy of a hold, was wrong |

Four of the tests' own seeds showed one more fault of the checker: it expected a party that had not instructed to be told why the coordinator's allegement had gone.
The aim was 30,000 seeds. A combined one takes about 1.7 s of CPU, and the machine was full.

**The fix.** Each cause above is mended, and no seed is known to fail. But one of those 1,344 showed a wrong answer, so a larger sweep may well find more.

**Which test shows it.** `every_seed_that_ever_failed_passes` has seeds of each cause. The product's causes have tests of their own, since a seed stands for another run after most changes.
