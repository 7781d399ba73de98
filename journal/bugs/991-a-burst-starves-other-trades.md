# Bug 991: a batch with time to spare starved the trades that had none

**How it showed.** For 15 s after 100,000 instructions that had 100 s to settle, 1% of other trades committed within a second.

**What caused it.** All new work stood in the same queues, whatever its deadline. So it did in the driver, whose places the batch took.

**What was done.** [Work that can wait](../admission-levels.md#who-waits) is held at its node while a reader that it needs has enough to do. The driver gives such calls places of their own.

**Which test shows it.** `a_burst_that_can_wait_is_never_refused_uses_the_room_that_is_left_and_starves_nobody`, in `sequencer/src/tests/levels.rs`.

**The script was later run with enough cores.** [It holds](../a-stall-is-no-overload.md#the-scripts-on-a-busy-machine) since a change to the retries, and one to the driver.

**It is still open.** With [dated turns freed early](../a-burst-is-bound-by-processors.md), and before `8883bfea` changed the levels, the script held in two runs of four. It had 16 cores of a busy machine.
In the others, 40 and 1,416 of 7,415 ordinary trades never committed. The script keeps no outcomes, and a run that kept them held, so the cause was not found.
