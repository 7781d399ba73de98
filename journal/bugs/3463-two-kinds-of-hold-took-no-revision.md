# 3463. Two kinds of hold took no revision

**Found** by an independent, model-run test of changes and clients.

**How it showed.** A release stalled and was given up. A hold was then confirmed, the release arrived, and the payment settled.

**The cause.** A hold that named the revision before the present one was taken for a retry, and only answered. A coordinator's instruction with `hold` kept the revision of its coordination's hold.

**The fix.** Both take a revision, the first if it has a `change_id` that the log does not know. Refusing it would have failed programs that retry through a library, which gives each call a fresh id (argued).

**Which tests show it.** `a_new_hold_that_names_the_revision_before_still_ends_a_release_that_was_given_up` and `a_coordinator_that_instructs_on_hold_ends_a_release_that_was_given_up` in `simulator/tests/late_changes.rs`.

**What it cost.** The second changes a row, so it waits for format 6. A hold without a `change_id` that names the revision before is still taken for a retry.

[3600](3600-a-confirmed-hold-went-with-a-request-to-cancel.md) has since closed that case.

**A failed attempt for format 5.** Such a hold was taken for a retry only if the same request was among the remembered read barriers. That passed a test of its own. But a retry that had been forgotten took a second revision, which failed a client's next change in seed 180000000008. The store of format 5 has nothing else that tells the two apart, so the attempt was taken out.

**Known issues that it leaves:** [4485](4485-a-hold-without-an-id-takes-no-revision-before-the-upgrade.md).
