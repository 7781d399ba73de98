# Bug 2652: a change of mandates was refused after it had revoked everything

**Who found it.** An independent, model-run test of size, load and limits.

**How it showed.** While the issuer's node was down, a call narrowed 90,000 mandates to 6,000. It was answered `TOO_LARGE`, and all 90,000 were gone.

**What caused it.** The first instalments took effect without the issuer, who must hear of them before a new grant. The node added those to what the caller had named, and checked the caller's limit against the sum.

**How it was fixed.** If they do not fit beside the grants, they go first, as one more instalment (`participant/src/snapshot/submissions/mandates.rs`). The limit is checked only against what the caller has named.

**What it cost.** One more round trip in that case.

**Which test shows it.** `revocations_that_an_issuer_has_yet_to_hear_do_not_count_against_a_calls_limit` in `simulator/tests/mandates.rs`.
