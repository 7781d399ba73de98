# 3940: an instruction that a restart took up forgot its lost hold

**Who found it.** An independent, model-run test of the latest fixes.

**How it showed.** A gateway was killed between making an offer and answering. A desk held the offer, and the ledger gave up both. The restarted gateway made it again off hold.

**The cause.** A stored offer was sent as it was, which passed by the fix of 3632.

**The fix.** A stored offer gets the same check as a new one, and is stored again with its hold.

**Which test shows it.** `a_lost_instruction_that_a_restart_takes_up_begins_on_hold_if_it_was_held`, if its kill comes before the answer. Only the script was run without the fix.

**What it cost.** On a ledger that has ever lost history, one more read for each instruction that a restart takes up.

**Retries within a session** are not checked again, and nor is the library's second try. From format 6 that does not matter: the node itself begins such an offer on hold (3903).
