# Checking the end of the known wrong answers

The work on wrong answers named seven causes, and five conditions. A model that had written none of the fixes checked four of the conditions, on a release build of `84b9a34d`.
**It found one more wrong answer, [9804](../bugs/9804-a-cancellation-before-the-coordination-was-not-passed-on.md), which is fixed.** Nothing was lost. The machine was at a load of 60 to 230.

| condition | verdict |
| --- | --- |
| No known issue moves money wrongly, leaks, leaves a funded trade unsettled or answers wrongly | It holds for the closed list, [with remainders](#the-list). One funded trade's expiry is still unexplained |
| The scripts hold three times running, and the console's cases pass in a browser | It holds, but 941 ran only once here |
| 30,000 new seeds | Not checked here. See [their entry](../new-seeds-under-format-7.md) |
| Somebody else has tried to break each cause for 20 minutes | Drivers ran that long for each of six, side by side. **Of the single causes, only four were tried** |
| Each cause has an entry, with the lines deleted and its cost | The entries lacked some of those figures, which are [below](#lines-and-cost). **No cause was timed alone** |

## The list

The list has 75 numbers: those that the README of `1d234e7d` had on money, privacy, funded trades and answers, and those that the studies added. Each has an entry in the journal.
69 have a script or name a test that exists, and 891, 4493, 4469 and 5110 point to theirs in other words. 3030 is a fault of a released program, and 2030 was an audit. **No fix was taken out again to see its test fail.**

- 892, 3736 and 2604 have remainders among the known issues, each with a test that is expected to fail. They are waits.
- One funded trade in 157,009 expired in [one run](../where-the-time-goes.md#the-table). That has no cause, test or proof. Beyond capacity, 990 and 991 leave funded trades unsettled too.
- The study asked that callers must choose `sides` and a mandate's `rights`. Both still have their defaults, which the manual describes.

48 of the numbers have a script. All but 941 held three times of three, in one pass of 141 runs. The three cases of 5110 to 5112 passed in the full run of the tests at `0379674f`, which uses a real browser.

The change to overload control in `84b9a34d` had not met its scripts. 209, 296, 326, 390, 603 and 941 each held once. The two known issues failed as they must:
990 committed 301 trades a second within 1 s at twice a capacity of 2,397, and in 991, 146 of 7,415 ordinary trades never committed.

## Trying to break each cause

[The first try](review-the-fixes-by-cause.md) took 17 minutes for all causes together, and lost no disk. This one has a driver for each, which draws business at random and holds the answers to the manual. They are in [a patch](../trying-each-cause.patch).
Each had its own cluster of four sequencers, two mediators and five members, two of them with twins. About every ten seconds a node was paused or killed, or a twin was wiped.
**Each ran for 20.5 minutes, but all six ran at once,** on four cores. The model wrote them together in a few minutes, and followed up only what they found.

| cause | faults | tries | result |
| --- | --- | --- | --- |
| Changes | 121 | 2,174 changes sent to both twins, 1,293 holds that raced stale releases, and 1,607 late copies. 718 holds or cancellations raced a settlement, and 138 lost. 750 totals were used up beside grants, and revoked beside a renewal | Held |
| Sides' records | 122 | 1,410 trades of two or three sides in any order, behind 5,000 unanswered allegements. They settled, expired, mismatched or were cancelled | **13 of 297 cancellations never reached the third side,** all by 9804. The rest held |
| Dates | 116 | 893 dated instructions and offers, while 184 calendars moved or dropped days of 20 s. 30 closed statements were read again | Held. 25 that were not on hold expired, and it was not checked whether they had had a chance |
| Priorities | 117 | 1,748 instructions and offers in 167 rounds, with funds for only some. Rank decided 112 rounds | Held |
| The gateway | 71 | 485 deals, dated or not, of four types or instructed. The gateways were killed 60 times, and lost their state 23 times | Each had one confirmation and one posting on each side, as instructed |
| Single causes | 122 | 459 imports with cells of several lines or stray quotes (4502), 621 killed commands (4468), 123 large issues (2357) and 121 guessed ids (3733) | Held |

Not tried: the default quota, the console, the single causes that need a hostile node or governor, netting, suspensions, the libraries and an upgrade. The seventh cause is the simulator, which has no real processes.
Only the driver of sides has been seen to catch a fault. A control on format 6 could not run, since that lacks fields which the drivers use.

**After the fix,** at `cc84e3ab`, the script of 9804 held three times. A chain of three then went through every order of its instructions, its coordination and a cancellation, with each coordinator and with or without `sides`.
A side stayed untold in 30 of those 960 cases before the fix, and in none after it. The driver of sides ran for 14 more minutes, with 1,296 trades and 84 faults. All 271 cancellations were heard, and every other rule held.

## Lines and cost

The lines are those of the product's source in the commits that made each fix, with its inline tests, and without later repairs. Replay needs the old rules, so some moved to `legacy`, and count as both deleted and added.
The share is of all nodes' samples that had one of the cause's modules on their stack, in [two small profiles](the-end-of-the-known-losses.md#freezing-the-ticket-and-a-mediators-position), whose limits apply.
It includes what those modules did before, and says nothing of waits.

| cause | commits | deleted | added (to `legacy`) | the mix | the counterparty |
| --- | --- | --- | --- | --- | --- |
| [Changes](../judging-a-change.md) and [mandates](../a-mandates-count.md) | `f5e2a2a9`, `19890a9d`, `774c5289` | 1,036 | 1,060 (79) | 0.04% | 0.05% |
| [Sides' records](../one-record-for-each-side.md) and [coordinations](../pending-means-sequenced.md) | `4fa10c0f` | 1,194 | 1,332 (378) | none | 0.06% |
| [Dates](../a-date-is-stored-as-a-date.md) and [calendars](../a-date-that-has-begun-keeps-its-statement.md) | `23402119`, `ee2edca5`, `379bb772` | 1,334 | 2,930 (559) | 0.18% | 0.33% |
| [Priorities](../priorities-by-sums.md) | `c6615cb0` | 117 | 332 (59) | 0.02% | 0.05% |
| [The gateway](../the-ledger-keeps-what-the-gateway-needs.md) and [its reports](../iso-reports-of-every-trade.md) | `3287f2fa` | 437 | 765 (7) | 0.03% | 0.03% |
| Single causes: [the quota](../a-default-quota-for-ordinary-members.md), [absentees](../a-batch-names-its-absentees.md), and the bugs' own entries | `3b156245`, `01d4c567`, `a10198dc`, `83e6f637`, `c72b21fc`, `290fbce7`, `f70284fb`, `38ba33f4`, `ddb40636` | 307 | 859 | 0.01% | 0.03% |
| [The simulator](../bugs/4420-new-seeds-of-the-simulator-fail.md), in its own lines | `2b9a1bd1` | 16 | 220 | none | none |

So every fix added more than it deleted. [Together with the fixes of the losses](../format-7-against-format-6.md), they cost 2 to 4% of the CPU.
