# Bug 131: a void order lost commits from before the offset of the next one

**How it showed.** On the cores, an order was cut short, the real disks came back, and the ledger went on with the commits that the order would have given up. Those disks were lost in turn, and the ones with the void order were started.
`resume-log` went on from them, and named the end of their log. The commits were before that offset, so they were lost unannounced. The archive was passed over even if it had them, with all that followed.

**What caused it.** The fix of [165](165-a-stray-resumption-outranks-the-real-disks.md) compares disks with each other. Against the archive, the later resumption still always won, and what it had given up counted as announced.

**How it was fixed.** An order that the archive lacks has not succeeded. So the archive is chosen if it ends later than such a log. Otherwise the offset of that order is named again, as nobody has been told of it.

**Which test shows it.** `a_void_order_gives_up_nothing_before_the_offset_of_the_next`, in `sequencer/src/tests/resumption.rs`, failed before the fix.

**What it cost.** If a log ran for a while after such an order, its commits are kept although they are after the offset, as with any fork. A store that has just been replaced knows of no orders, so this rule does not apply until it has a checkpoint.

**A second reading** found no lost commit. A store that is put back to before an order that did succeed made that order look untold, which was [bug 896](896-an-older-store-made-an-order-look-void.md).
