# Bug 2090: copies from before a restart went unnoticed

**Found by** an independent, model-run test of the known issues and a fresh clone, at `85bf3a9d`. The ledger was stopped, copied and started. A payment committed, all died within a second, and the copies were put back. They went on, and the cash was paid again.

**Cause.** A leader confirmed commits before any note in the object store named its run. So the store vouched for the copies.

**Fix.** After a restart, a leader welcomes no outbox until it has stored a note of the run (`awaits_first_note`). The rule goes by the run's age in the log, so it binds a successor too.

**Test.** `copies_from_before_a_start_are_noticed_however_soon_after_its_first_commit_all_die`, in `sequencer/src/tests/cold_starts.rs`, failed without the fix. It also has a slow store, and a first leader that is lost.

**Cost.** One more round trip to the store after a cold start. If the store fails just after it has answered, submissions wait until the run is 5 s old. No format changes.

**An attempt that was taken back.** At first the rule held for the ledger's very first start too. That moved the timing of every seeded test, and five then failed: three staged tests of the sequencer, seed 7 of
`nothing_is_lost_while_replicas_that_still_run_are_retired_and_reinstated`, where a replica ended with `LOG_ABANDONED`, and the simulator's seed 58081000516. None was traced, and the last two may show bugs of their own.

**What is left.** Copies from before the very first start pass if all die within a second of it, which is [bug 3341](3341-copies-from-before-the-first-start-go-unnoticed.md). So do any others if the store takes no note after they were made, which is [bug 2353](2353-a-store-that-was-away-vouches-for-old-disks.md).
