# Bug 913: the offsets of a deposed leader's last entries were never in doubt

It is what was left of [721](721-a-resumed-log-keeps-what-was-never-committed.md) and [912](912-clients-kept-a-deposed-leaders-entries.md).

**How it showed.** Copies that were made during a failover went on unnoticed, and so committed up to 24 entries that the real disks never had. When that branch was given up, those offsets were neither abandoned nor in doubt.
A client whose last offset was one of them got no `OFFSET_ABANDONED`, and by reading, a receipt of a commit among them passed.

**What caused it.** An order had one range, which began where the lost branch's own run did. These offsets lie before that, and there may be many kept commits between the two.

**How it was fixed.** A leader's lease keeps its entries earlier than its successor's. So those that the log lacks lie in the gap between the two epochs, where the log has nothing.
Every gap from an order's `shared_through` to its own range is now listed as abandoned too (`lineage::abandoned`). No kept commit is void or in doubt for that, no format changes, and where a position stands to the log is judged as before.

**Which test shows it.** `so_is_one_that_has_stopped_among_those_entries`, in `sequencer/src/tests/forks.rs`, was the expected failure. It now also follows a client from every offset of the lost branch.

**What it cost.** There is a range for each election in that stretch, which is the whole ledger's if nothing shows where the branches parted. Members account for those as for any other.
So by reading, a mandate that was narrowed in that stretch is revoked, and a member whose record of retractions does not reach back that far withdraws its parties' consent.
If the order falls back on the ledger's first offset, no member's record does, so **every member revokes all mandates and cancels all open instructions**. That also happens without a fork,
if the sequencers were all restarted twice after the last entry that survives, and the object store has no note of that history or nothing archived. It errs on the safe side, and has no test.
A timeout has its deadline for its offset, which may lie in such a gap. A client that names that offset is then sent back without need.

**A second reader** followed the ranges of 913 to 915 into receipts, backups, clients' offsets and members' accounts, by reading, and found no kept commit made void. The last two costs above are that reader's.
