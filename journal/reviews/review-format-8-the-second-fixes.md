# A second reading of the second fixes

An independent test read the existing checks that `cdd8acec..4aa0a143` changed. It ran no Rust tests.

**Stricter.** 10503 and its module no longer accept a refused upgrade. The test of pages counts distinct instructions. The test of what is still stopped allows no second of delay. The tests of space, claims and Python's retractions only add cases.

**As strict.**

- 4b322c0a: the simulated operator waits for the head too, within the same deadline, and still waives only for a node that stays held. The hostile header only gains a field.
- 1c92f5df: only the pause after an announcement is cut, to end 20 s after the last fault. The call must still be answered.
- 925208e8: the test demands one exact status, as before. Script 12108 allows both.
- `lost_changes` picks the file that it meant. Its assertions stand.
- 12753: only the precondition changed, because the fix alters `lag_ms`. It now also bounds the offset's age. The verdict's limits stand.

**Weaker, because a fix was undone.**

- 10500 now passes with `govern vouch-for-log`, if the upgrade asks for that. It still demands the upgrade and a payment.
- The test of the archive's grace is gone, and the second script of 4044 is expected to fail again. The README lists it.
- The budget's test demands the opposite of the old one after a restart. It also lost something that it need not have: between the marks it checks only the alarm's words, and no longer that nothing is ordered. And since all replicas restart first, it never tries a new leader that has itself seen 90%.

**What held on real processes.** The scripts 10500, 12605, 12701, 12750, 12800 and 12855, once each. 10503 holds for a member that had rotated its keys and came back from its backup. A desk's hold that is an offer's first change after the upgrade is not lifted by an earlier release.

**What broke.** The fix of the order across a bar caused 12900, 12902 and 12904. Format 7 has 12901 and 12903 too.

**Only read.** 4d92a042, 6cb9b5de, the gateway's moves, and the archive's changes.

Since this reading, the budget's test demands again that nothing is ordered between the marks.
