# Bug 1230: the old process of a moved replica ended a sound one

**How it showed.** In the simulator's seed 150000081232, on `e53fc256`, sequencer-2 of four ended with `SEQUENCER_REPLACED`, though no other process had its seat. Nothing was lost.

**What caused it.** Sequencer-1 had been moved while its old machine was frozen. Sequencer-2 was then retired, restarted and reinstated, and a partition left it with the old machine, which woke.
A trace of every message's run and crash vector showed sequencer-2 going through the restart rule again, in which it forgets the runs that it hears. By reading, the old process's greeting under the ended retirement set that off, which is the known cost of [bug 243](243-a-retirement-that-comes-back-ends-replicas.md).
The old process still heard sequencer-2's earlier run, and said so. After a second of that, sequencer-2 ended, a moment before the old process would have.

**How it was fixed.** Each of those refusals showed that its sender had incarnation 3, and knew of incarnation 4 in its own seat. Such a refusal now ends nobody.
The receiver's own knowledge is not used, since the numbers begin again after a cold start, and an old process would then never end. A sender that has no incarnation yet is still believed, or it could wait for ever for a run that has died.

**Which test shows it.** `a_run_that_knows_of_its_successor_ends_no_replica`, in `sequencer/src/consensus/tests.rs`, failed before the fix. The seed passes with the fix alone.
