# Bug 552: `resume-log` named an offset before what a disk held

**How it showed.** In seed 58070000904 of the simulator, all three sequencers came back on copies, and halted. One was stopped, and started on its real disk. Just then `resume-log` proposed to give up half a second of the log that this disk held.

**What caused it.** The change of leader in that seed had nothing to do with it. A halted replica went by the last round of answers that it had completed, however old, until it heard the new run of a peer ([bug 142](142-the-offset-rose-after-the-dry-run.md)).
So for as long as a peer was down, and for a moment after its start, the others spoke for the disk that it had had before. They would also have taken the order then, and the real disk would have been turned away with `LOG_ABANDONED`.

**How it was fixed.** A replica names no offset and takes no order unless, within the last 0.3 s, it has heard every run that answered that round. It says whom it waits for.

**Which tests show it.** `no_offset_is_named_and_no_order_taken_while_a_disk_is_being_put_back`, in `sequencer/src/tests/put_back.rs`, failed before the fix. So did the seed, which `simulator/tests/seeds.rs` still runs.

**What it cost.** `resume-log` now always needs every sequencer that is not retired to be up, as the guide has always said.

**A second reading** found nothing, and nor did 2,200 storms of one disaster amid ordinary faults, with more faults during the order.
