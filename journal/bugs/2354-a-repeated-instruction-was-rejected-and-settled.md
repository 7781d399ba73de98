# 2354: a repeated instruction was rejected and settled

**Who found it.** An independent, model-run test of clients' records against the promises.

**How it showed.** Governance changed a seller's BIC. Its repeat was rejected with `SAFE`, and the instruction then settled.

**The cause.** The owner was found only by the present directory.

**The fix.** The ids by which an instruction named its party hold for that reference. A sese.023 that cannot be read as an offer, and under whose
reference the node has one, is rejected with `REFE` and says that the first stands.

**Which test shows it.** `a_repeat_brings_the_status_although_its_party_has_another_bic_by_now`.

**What it cost.** A row for each instruction, and a read for each rejection.
