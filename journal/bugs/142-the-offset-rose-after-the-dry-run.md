# Bug 142: the offset that `resume-log` proposed rose before the order

**How it showed.** The script of [108](108-disk-put-back-is-given-up.md) once could not finish. The offset rose by 52 ms between the dry run and the order, so the order was refused. Nothing was given up.

**What caused it.** A halted replica asks the others every 100 ms, and proposed an offset from the last answers that it had. Those could be from before a disk was put back. The second real disk then showed that a majority had had
the leader's last entry, and a quiet log has one every 50 ms. The cores show just that, with a rise of 50 ms. The run of the script itself left nothing to confirm it by.

**How it was fixed.** A replica proposes nothing from a round in which it heard another process than the one that it hears now.

The offset can still rise if a member connects between the two commands and shows that more was committed. The order is then refused, and names the new offset, as it should.

**Which test shows it.** `the_offset_that_is_proposed_takes_account_of_a_disk_that_has_just_been_put_back`, in the sequencer's crate, failed before the fix.

**What it cost.** Just after a sequencer's start, the command waits up to 100 ms longer.

**A second reading** found that the archive's side of a proposal could be stale in the same way, which is [bug 124](124-an-order-rested-on-an-old-look.md).
