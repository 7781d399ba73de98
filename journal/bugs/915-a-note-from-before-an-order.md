# Bug 915: a note from before an order was taken to have had the archive

**How it showed.** In random forks on the cores. A lost branch had been started twice, and a member had read it beyond its last note. Slow clocks took the first order, so that member's position called for a second.
That one sent its clients back only to the end of the archive, which by then held the resumed log.

**What caused it.** A leader leaves a note only if its log has all of the archive. That says nothing of what the archive has been given since an order.

**How it was fixed.** A note counts for this only if it is no earlier than the archive's last resumption (`replica/rivals.rs`). An order goes on beyond every note that it finds.

**Which test shows it.** `a_note_from_before_an_order_does_not_say_that_its_branch_had_the_archive`, in `sequencer/src/tests/forks.rs`, failed without the fix.

**What it cost.** Those clients go back to the first offset of the ledger.
