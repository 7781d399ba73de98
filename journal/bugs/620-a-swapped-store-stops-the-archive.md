# Bug 620: an object store that was swapped in the middle of an order stopped the archive

**How it showed.** The author of the storm of disasters once saw `ARCHIVE_FAILING` stay for good after such a swap ([the storm's notes](../reviews/what-the-storm-of-disasters-leaves-out.md)). No seed has shown it since, in 2,000 with swaps, so this case was found by reading and built by hand, and may not be the one that was seen.
Old disks went on beside a copy of the store, and archived a segment there. The real disks were then resumed beside their own store, and the copy took its place and was labelled. The leader said for good that a segment belongs to another log.

**What caused it.** The other branch had no commit of its own until after the real log's end, so that end was rightly the order's offset. But it had left the real log earlier, and its first segment has the name of the one in which it did.
Only segments from the order's offset on were set aside, even after the fix of [244](244-a-fork-leaves-a-foreign-segment.md).

**How it was fixed.** Before any segment from before the last order is stored, whatever another branch has in its stretch is set aside in `archive/abandoned`. As before, a replica stores nothing while the archive shows a branch that no order has given up.

**Which test shows it.** `the_archive_works_again_after_the_store_is_swapped_in_the_middle_of_an_order`, in `sequencer/src/tests/resumption.rs`, failed before the fix.

**What it cost.** After an order, each segment that the replicas still hold from before it costs three more listings of the archive, once.
