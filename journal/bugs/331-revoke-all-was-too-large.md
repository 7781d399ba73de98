# 331: "revoke all" failed beyond 10,000 instruments

**How it showed.** It was found by reading, and then shown in a test. Revoking all of a grantee's 25,003 mandates failed with `TOO_LARGE`, and revoked none.

**What caused it.** The node spells such a revocation out, and one notice holds 10,000 pairs, so that no member can make another's core scan or work for long.

**How it was fixed.** The bound on a notice stays. The node sends instalments that only revoke, each made from a snapshot that has the one before. The last submission has the rest, and all that the call names, and
it alone counts as the change. A change that is not valid sends no instalment.

**Which test shows it.** `all_mandates_can_be_revoked_however_many_there_are` in `simulator/tests/mandates.rs` failed without the fix.

**What it cost.** A change that needs instalments is not atomic. If it fails or expires, it may have revoked some of the mandates that it was to revoke. It never grants in part.

**When it was attacked.** By reading, no instalment can count as the change, and the last submission is made only from a snapshot in which all that is left fits into it. A revocation could still report success
while mandates stood, for another reason, which is [bug 288](288-a-revocation-crossed-lost-keys.md).
