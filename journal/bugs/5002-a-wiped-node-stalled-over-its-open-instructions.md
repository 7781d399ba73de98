# 5002: a wiped node stalled over its open instructions

**How it showed.** A node with 145,000 open instructions lost its disk. It fetched 64 MiB, said that it was ready, and then settled nothing until its whole store was back.

**The cause.** After a start the scheduler looks at every open instruction, on the thread that votes. Each look waited there for a block from the object store.

**The fix.** A scout reads each page into the cache first, and the rescan goes no further than it has been. [The entry](../a-twin-comes-back.md#open-instructions) has the other options.

**Which tests show it.** `a_rescan_of_a_store_that_is_being_restored_finds_all_but_only_behind_the_scout`. Its script in `checks/breaches` [holds too](../reviews/review-the-upgrade-and-every-script.md#large-books).
