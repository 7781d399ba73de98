# 2012. Lowering a mandate brought back a revoked one

**Found** by an independent, model-run test of the known issues.

**How it showed.** One clerk lowered a total while another revoked the mandate. The mandate came back with its count at zero, and the grantee took 1,400 under a total of 800.

**The cause.** The command and the console read the mandate, and replaced it in a second call that depended on nothing. The node also made a stalled grant again after any revocation.

**The fix.** `SetMandates` has `as_of`, and a grant fails if its own mandate was changed or revoked after that. The command and the console give the offset of their listing, the libraries a fresh one, and the node
takes the start of the call, as for [2450](2450-a-release-that-was-given-up-lifted-a-later-hold.md). A revocation counts even if nothing was on file. Going by the grantor's last change would have needed no new rows, but grants to different grantees would then fail each other (argued).

**Which tests show it.** `a_grant_fails_if_its_own_mandate_has_been_revoked_since_its_listing` and `a_bare_grant_gives_way_to_a_later_revocation_that_found_nothing_on_file`, in `simulator/tests/late_changes.rs`.

**What it cost.** Of two grants of one mandate that cross, one now gets `ID_CONFLICT`, so the simulator's grantors and one API test decide again. A read barrier before a library's grant, and a row for each mandate from format 6. Until then only a revoked mandate that had a total is guarded, by the budget that it leaves.

**Known issues that it leaves:** [4484](4484-a-node-of-format-5-passes-over-a-librarys-as-of.md).
