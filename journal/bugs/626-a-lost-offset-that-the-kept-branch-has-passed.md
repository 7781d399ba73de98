# Bug 626: after a fork with a slow clock, a lost offset was not known to be abandoned

**How it showed.** Old disks went on unnoticed while a sequencer's clock was slow, so the two branches used the same stretch of offsets. `resume-log` kept one branch, and named the right offset. The ranges that the log then listed as abandoned lacked the other's offsets within that stretch.
So a client or a feed that followed from such an offset got no `OFFSET_ABANDONED`, kept trades that were lost, and missed those of the kept branch up to there. A receipt of a lost trade still passed against fresh public keys.

**What caused it.** An offset is a time and no more, and so are the times in a receipt. After a start the log's time jumps no further than to the slowest clock, as a jump ahead could not be taken back.
Both branches may have an entry at the very same offset, so no range can say which offsets are lost. A range that took in the whole stretch was tried first, and called the receipts of kept trades void.

**How it was fixed.** Such offsets are now a third kind, *in doubt*, for which there is one answer that is right for both branches. A range has `doubted_through`, in the public keys too.

- A call that follows from one, or reads at or after one, gets `OFFSET_ABANDONED` with an offset that both branches have. A client of the kept branch undoes trades that stand, and is told of them again.
- A `min_offset` in doubt is accepted, as the answer is of the present. So a feed can fetch its receipts as it follows through the stretch, and no client had to change.
- A receipt of a commit in doubt fails, and says that keys alone cannot prove it. The party's node could have signed it afresh, but a hostile one would do that for a lost trade too.

An order doubts all that the kept log has since the fork if the other branch's [run](724-a-client-of-old-disks-misses-the-real-branch.md) overlaps it in time. So it does if either branch has since been started
more than a second behind most clocks, or with a clock behind its own end, since nobody knows how far the other got. A fork with right clocks has nothing in doubt.

**What was left** is fixed as [810](810-a-branch-that-was-started-twice.md). A twin's claim to new keys that was decided at a lost offset in doubt was not searched for again, which was [bug 916](916-a-claim-of-keys-in-doubt.md).

**Which tests show it.** `the_abandoned_ranges_doubt_what_a_fork_with_a_slow_clock_has_lost_and_void_nothing_that_stands`, in `sequencer/src/tests/resumption.rs`, takes the place of the expected failure.
`every_offset_of_a_branch_with_a_slow_clock_sends_its_client_back`, in `forks.rs`, tries either branch as the kept one, and one or three slow clocks. The simulator's tests `hostile/ids.rs` and `receipts.rs` have what a node and a verifier answer.
On real processes, `checks/breaches/626-*.py` was broken before the fix, and holds with it. No test runs the feed itself through such a stretch.

**What it cost.** Keys alone never again prove the kept branch's receipts from the fork to the order. A stream that breaks within the stretch begins again at the fork, and balances cannot be read at those offsets.
`AbandonedRange` has one more field, which an older verifier passes over.

**A second reader** of the members' side followed a stream, a read, the feed and a receipt through offsets in doubt, by reading, and found no wrong answer. The backups did not know of such offsets, which was [bug 924](924-a-lost-backup-became-the-anchor.md).
