# 12602: a move that waited could not be cancelled, and settled later

**Who found it.** An independent, model-run test of the gateway's fixes.

**How it showed.** While a registrar was down, neither a move nor its sese.020 was answered. When it came back, a fresh try settled, and the cancellation got `DSET`.

**The cause.** Since the fix of 10404 a move tries without end, and its cancellation waits behind it.

**The fix.** Between tries the move looks for a hold or a cancellation of its party in its line. If there is one, it closes its id at the node and is rejected. The cancellation then gets `DCAN`, since nothing is left to cancel.

**Which tests show it.** `a_cancellation_ends_a_move_that_waits_for_its_issuer`, and the script.

**What it cost.** Nothing measured. The try that is under way cannot be called back, nor the first after a restart. So the answer takes up to 30 s, and the move settles if its issuer returns within them.
