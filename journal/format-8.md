# Format 8

Format 7 was released, and about a hundred bugs were then reproduced in it. Many of their fixes change a vote or a row, so all go into one new format, behind one feature, `RevisedRules`. It converts nothing at the upgrade.

## Recording format 7

Format 7's one recorded log had no calendar, freeze, suspension or event, so nothing would have noticed a changed rule for those. A build trades only under its own format, so only the released code can write such logs.
[This patch](recording-format-7.patch) to `1ef33cd4` writes the log of every stage and every simulated run. It is kept because the last one was not, and had to be written again.

| how to choose | outcome |
| --- | --- |
| By the simulator's tally, as for formats 4 to 6 | Not repeated. A tally knows only what somebody thought of counting |
| Keep all | 1,467 logs of under 400 kB each, from the directed tests and 120 seeds. Too large for the repository |
| **By the branches that a replay reaches** | The participant's crate was built with `-C instrument-coverage`, and each log was replayed alone. All together reached 6,103 of its 13,152 counters. A greedy choice, by new counters for each byte, reaches the same with 148 logs in 7.6 MB |

The counters that no log reaches are mostly those of calls and the scheduler, which a replay does not run. Nine logs could not be replayed alone within 20 s, or at all, and were left out. A branch that is reached is not thereby checked: the digests see votes and rows, and the rows only after every eighth delivery.

Six more stages stop at a freeze or a suspension, or in the middle of a walk: an opening's review, a restoration's, a retiming, and a coupon's register. `crates/simulator/tests/upgrade/half_done.rs` upgrades each.
The saved cluster has all that format 6's has, and sub-accounts, both kinds of freeze, a suspension, four coupons and a redemption.

## What the raise itself broke

- **`resume-log` put format 7 in force, and not the new one.** The record of a resumption had no version, and meant "at least 7". The saved cluster's test found it. The record now ends with its build's mark, and one without a mark still means 7.
  The other way was to have operators run `govern upgrade` afterwards, which adds a step to a disaster and breaks a sentence of the guide for nobody's gain.
- **A script would have passed without trying,** as it took any other answer than "Format version 7" for a refusal ([10503](bugs/10503-a-revoked-mandate-paid-after-a-resumption-and-an-upgrade.md)).
- **A test took a number for a mark.** It searches every file for format 8's five bytes, and a row that the release had stored has them by chance, at the end of a large number. It now passes over a match that follows four bytes of 0xff.
- **A count of the simulator fell below its bound.** Its first 900 seeds must repair over 900 sequencers' disks. The release repairs 924, and the fixes moved the draws to 896. That is no slower repair: in the next two blocks of 900 seeds the release has 1,091 and 1,020, and this build 1,063 and 1,063.
  The test now runs two blocks of 900, demands all else of each, and 1,900 repairs of both, where there are 1,959. A second reading found the old bound wrong, since it counts episodes that merge when they overlap. It found our first replacement, one block with a bound of 1,800, weaker, and proposed this form. Three blocks cannot rule out a slight slowdown.
  Seed 1812 fails with the release, whose log there is 2.4 s behind the true time. It passes now, perhaps only by other draws, and has not been traced.

A wrong guess: the first recording of a moved day dated its payments to `days()[1]`, which was the open day, since the calendar had gained the day before. All had settled before the move. The test of the upgrade noticed, and the recorder now asserts that nothing has been paid.
