# Bug 961: `resume-log` gave up commits that the archive held

**How it showed.** Simulator seed 58007410068 failed at `72e20d23`. The chosen replica took an order, uploaded segments that had waited for the store, and lost its disk 0.2 s later.
The next replica to be asked named an offset 0.7 s before the archive's end.

**What caused it.** A halted replica looks at the archive once a second, and answered from its last look. [Bug 124](124-an-order-rested-on-an-old-look.md) had left that, on the argument that during a halt
"the archive gains only what some disk has". That is true only until the disk is lost. An upload can also arrive after its process has died. A store that hangs left the last look standing for any time.

**The options.**

| option | verdict |
| --- | --- |
| Look again whenever a replica starts | It covers the seed's case, but not an upload that arrives late, or a store that hangs. |
| Refuse a look that is older than some limit | A store that is slower than the limit would block the order for good. |
| Begin a look after the operator has asked, and again if any replica has started since | Chosen. It needs no argument about who can write to the archive. |

**How it was fixed.** When a replica is ready to name an offset or to take the order, it forgets what it has found, looks again, and answers the repeated request from that look (`replica/resuming.rs`).
Each look serves one answer. A request that is not repeated for 3 s needs a new one. If the offset has risen, the order is not taken, and the new offset is named.

**Which test shows it.** `no_offset_is_named_and_no_order_taken_by_what_the_archive_held_before_the_operator_asked`, in `sequencer/src/tests/resumption.rs`, failed before the fix.

**What it cost.** The preview and the order each wait for one more look at the store.

**What is left.** An upload that is still on its way when the order is taken is given up, as nobody can know of it.
