# Bug 128: copies from just after an order vouched for themselves

**How it showed.** On the cores, the disks were copied in the second after `resume-log`, and the ledger then ran on. The sequencers came back on those copies while the object store and a member were away. They went on at once, without a confirmed commit.

**What caused it.** A log that ends in a resumption counted as vouched for by governance, however long ago the order had been given. That is [103](103-old-sequencer-disks-spend-cash-twice.md) for one particular copy.

**How it was fixed.** A resumption counts as a recent note, and nothing more. So the object store must answer, and show nothing later, or else every participant must.

**Which test shows it.** `copies_from_just_after_an_order_do_not_vouch_for_themselves`, in `sequencer/src/tests/resumption.rs`, failed before the fix.

**What it cost.** If the store goes away in the second after an order, the log waits for it or for every participant. The command waits for the store anyway.

**A second reading** found nothing. Copies from the first 3 s after an order still pass beside a store that has no note, which is the documented case of a witness that is wrong.
