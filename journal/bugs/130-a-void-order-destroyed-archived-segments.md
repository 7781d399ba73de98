# Bug 130: disks with a void order took true segments out of the archive

**How it showed.** In a storm on the cores, an order was cut short, and the ledger went on from other disks. The disks with the void order were started later, and halted. One of them still moved a segment of the true log to `abandoned`,
and wrote its own in its place. The log was then resumed from the archive, and a member that needed that segment was told `LOG_PRUNED`.

**What caused it.** A replica that has not been checked against the archive may upload, unless it can see that it has forked, since one that is far behind could not otherwise catch up. A branch that is later in time looks just like a log that is further ahead.
And a replica sets aside whatever its own resumption has given up.

**How it was fixed.** A replica whose last resumption the archive lacks uploads nothing until its log has passed the store's check. And no job sets anything aside if the archive ends after that resumption, and without it.

**Which tests show it.** `disks_with_a_void_order_do_not_record_it_in_the_archive`, in `sequencer/src/tests/resumption.rs`, fails without the first rule, and `disks_with_a_void_order_take_nothing_out_of_the_archive` without both.
The storm is `aftershocks.rs`.

**What it cost.** The job that archives a resumption makes one more listing and one more read.

**A second reading** of both rules, and of the way from an order to its checkpoint, found nothing. It was not run.
