# 2416: a repo was confirmed as a trade

**Who found it.** An independent, model-run test of the connectors.

**How it showed.** After a lost state, a repo that had been sent again was confirmed as `TRAD`.

**The cause.** A note that the stream had made never took an instruction's particulars.

**The fix.** It takes them once the node has accepted the repeat.

**What is left.** The ledger does not keep the type, so an instruction that is not sent again is confirmed as `TRAD`.

**Which test shows it.** `a_new_state_confirms_only_the_part_that_moves_and_learns_its_type_from_a_repeat`.

**What it cost.** Nothing.

**Why that stays.** A sese.025 must have a type. Only the lost state and the bank knew it, and the node takes no such field, so nothing else can supply it. Holding the confirmation back until the bank repeats its instruction would leave a settlement untold (argued).

What is left is now bug 4464.
