# 260: a change of mandates that was made again started a total afresh twice

**How it showed.** It was found by reading the fix of [288](288-a-revocation-crossed-lost-keys.md), and then shown in a test. One change revoked a mandate and granted it again with a total of 50, for the instruments of two issuers.
Governance gave up one issuer's keys as lost while the change was on its way. The grantee spent its 50 at the other issuer. The change was then sent again under its id, and a payment beyond the total committed.

**What caused it.** A change with a void share did not count as made, so all of it was made again, also at the issuers that had their shares. The same changes under the same id are promised to take effect once.

**How it was fixed.** If a share is void, the grantor's node records each of the others as made. The next send leaves out every issuer's node that has had its grants.

**Which test shows it.** `a_change_that_is_made_again_for_one_issuer_starts_no_total_afresh_at_another` in `simulator/tests/mandates.rs` failed without the fix.

**What it cost.** No format changes. A change that grants reads one more row for each issuer's node that it names. A share that only revokes may still take effect twice, which gives nobody anything.
