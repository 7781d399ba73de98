# 2500: an old client exported a false receipt

**Who found it.** An independent, model-run test of the operator's tools.

**How it showed.** A client of format 4 dropped the path through the batch from a netted trade's receipt, which then never verified.

**The cause.** Such a receipt is hashed in a new way, and still had version 4.

**The fix.** It has version 5 once format 6 is in force, so an older program refuses it with `VERSION_MISMATCH`. Those that were stored with version 4
still verify.

**What is left.** While format 5 is in force the version stays 4, since that format's own programs take no other.

**Which test shows it.** `the_trades_of_one_batch_are_fed_apart_into_tables_that_an_earlier_release_filled`.

**What it cost.** Programs of format 5 refuse it too, since a node cannot tell them from those of format 4.
