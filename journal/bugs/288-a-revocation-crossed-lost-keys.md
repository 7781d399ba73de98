# 288: a revocation reported success while its mandates stood

**How it showed.** It was found by reading, and then shown in a test. A revocation was on its way while governance gave up an issuer's keys as lost, as the fix of 117 allows. The call succeeded,
and the grantor's node still had every mandate for that issuer's instruments.

**What caused it.** A change of mandates has a share for each issuer's node, and the grantor's node files it from its copies of those shares. Retired keys last for at least a minute, and a send for at most
ten seconds, so every copy could always be opened. Lost keys end at once. The issuer's share was then void, while the grantor's own, which carries the change's id, still counted.

**How it was fixed.** A change counts as made only if the grantor's node can open every share. Otherwise the call makes it again, under the new keys.

**Which test shows it.** `a_revocation_that_crosses_the_loss_of_an_issuers_keys_is_made_again` in `simulator/tests/mandates.rs` failed without the fix.

**What it cost.** No format changes. In this case a call that fails in between may have been made in part. At first the other issuers' shares took effect twice, which was [bug 260](260-a-total-started-afresh-twice.md).
