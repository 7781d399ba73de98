# Bug 124: an order rested on what the archive had held when the replica started

**How it showed.** On the cores, the only survivor had been cut off, and the object store was slow. `resume-log` went on from the survivor, and gave up commits that the archive had. It did name that offset.

**What caused it.** A replica looks at the archive when it starts, and again once it has halted. Until that second look was answered, it used the first, which could be of any age. A store that hangs thus also got round [166](166-a-history-comes-back-while-the-store-is-away.md).

**How it was fixed.** A replica forgets what it knows of the archive as it halts.

**Which test shows it.** `no_order_rests_on_what_the_archive_held_before_the_halt`, in `sequencer/src/tests/resumption.rs`, failed before the fix.

**What it cost.** Just after a halt, the command waits for one answer from the store.

**A second reading** followed each way in which a replica halts or starts again, and found none that keeps an earlier look. A store that hangs after the first look of a halt leaves that one standing, but the archive then gains only what some disk has.
