# 2410: a void cancellation was confirmed and the trade settled

**Who found it.** An independent, model-run test of the connectors.

**How it showed.** After `VOID`, a seller sent its instructions, a cancellation and a hold again. The last two were answered from memory, and both
trades settled.

**The cause.** The table `answers` kept what had been said in the lost time.

**The fix.** Those answers are forgotten, and no request is carried out before that. The answer to a release that a hold or cancellation has followed
is kept, so that a copy of it lifts nothing. An instruction that the ledger has lost begins again on hold if it was held or cancelled, since a
counterparty that is waiting would otherwise settle it before the next message.

**Which test shows it.** `void_requests_are_carried_out_when_they_come_again_and_nothing_settles_before`.

**What it cost.** A bank that has changed its mind must release the instruction.
