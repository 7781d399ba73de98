# A lifted bar wakes its own list

**The core never searches for what a freeze, a suspension or a maturity stops. A stopped instruction is listed under its bars, and a lifted bar wakes that list alone. Meanwhile what the listed ones need is kept from the lower ranks of the same account.**

## The problem

Format 7 had two walks over all of a node's timers, one for accounts and [one for suspensions](a-suspension-walks-no-book.md). Independent tests of the core and of the limits found six bugs in them.

| bug | the walk |
| --- | --- |
| [10000](bugs/10000-a-low-payment-overtook-a-high-one-when-an-account-opened.md) | gave standings back by deadlines, while votes went by the open account at once |
| [10602](bugs/10602-freezes-silenced-a-member-with-a-middling-book.md) | began afresh for each freeze |
| [10603](bugs/10603-an-opened-account-stayed-frozen-for-its-instructions.md) | made an opening wait for the lap that the freeze had begun |
| [10604](bugs/10604-freezes-silenced-a-member-whose-book-had-settled.md) | crossed every tombstone |
| [10606](bugs/10606-one-freeze-stalled-a-node-that-was-being-restored.md) | waited for the object store on the thread that votes |
| [9901](bugs/9901-the-end-of-a-suspension-walks-all-high-priorities.md) | took all stopped high priorities in one step |

## The design

The two directions differ. A row that has not heard of a new bar only keeps its funds for longer, since votes go by the bar itself. So a new bar may be left to the scheduler's rescan, which already limits tombstones and follows the scout.
A row that has not heard of a lifting lets a lower one pass, so that direction is the core's, and it needs an index. Only rows that are stopped pay for one.

## The options

They were weighed by reading. Only the chosen ones were built.

| question | option | verdict |
| --- | --- | --- |
| who finds the rows | Review `DORMANT` at an opening too, and have low ones wait for the walk | Mends 10000 alone, and stops all low payments for a lap after each freeze |
| | Refresh a row when it is read | A vote on a low payment reads sums, and never the high row |
| | **A list for each bar** | Chosen |
| under which bar | Its first | Lifting its second would need a rescan to be shown |
| | **All of them** | Chosen. An account has two, its owner's and its issuer's, and up to five after a resumption. An opening then wakes no rescan |
| a list's keys | By rank and id, read by a scan | The scan crosses the tombstones of every earlier freeze, and the core may not bound a page by those, since they differ between twins |
| | **Numbered, and read by points** | Chosen. A bar keeps a row of two numbers for good. Rows that are barred at one time conflict on it, so helpers leave those to the core |
| who waits for a long list | Every lower payment of the node | With 100,000 high priorities that is 16 s, which is the stall of 9901 again |
| | Sums for each bar and account, added to the live ones when it is lifted | Exact, but a suspended instrument may have a million accounts, so lifting is not bounded |
| | **One sum for each account and rank, over all bars,** which counts only while some list is being woken | Chosen. An account without stopped instructions, or with enough for them, waits for nothing |
| several lists | One after another | An opening with a hundred rows would wait behind a suspension with a million |
| | **In turns,** 64 rows every 10 ms | Chosen |

The sums are in `Collected`, so waitlists hold a payment back and it uses up no attempts. An instruction in flight shows no obstacle. It is in no list, and keeps its funds whatever bars it, for as long as the attempt lasts.

## A wrong guess

The scheduler's look still compared an instruction's suspensions in both directions. Any change to the registry wakes the rescan, so the end of a suspension sent a notice for each row that its list was about to wake.
The test of the pages saw 62 changes where it allows 20. A look now reports only a bar that is new, or a row that is in no list.

## What it cost at first

- A new bar shows on the instructions that were already open when the rescan gets there, and no longer at its own offset. That is a notice in the log for each that it stops, and a lap of the rescan, at 20,000 rows a second, however few it stops.
- A stopped instruction writes three or four more rows. The main job reads and writes none of them.
- While a list of more than 64 is being woken, an account's instructions that are still barred keep their funds too.
- Within normal or low rank, one that has yet to be woken has no place among the contenders.
- The upgrade lists nothing. The rescan does that afterwards, and until then any lifting also wakes all of `DORMANT`. So for that one lap, a low payment can pass a normal one that format 7 had found barred.
- Waking reads its own rows on the thread that votes. A node that is being restored waits for those.

## What an independent test then found

Four of those costs were bugs against the manual or against format 7, and there was a fifth. Each entry has the fix and its own cost.

| bug | the guess that was wrong | now |
| --- | --- | --- |
| [12650](bugs/12650-a-later-payment-took-the-cash-when-an-account-opened.md) | Order within a rank could wait | A list's needs are kept from their own rank too |
| [12651](bugs/12651-a-suspended-payment-kept-its-cash-while-another-account-opened.md) | Sums by bar need an unbounded lifting | They are by bar, and a vote asks which bars are being woken |
| [12652](bugs/12652-a-suspension-freed-no-cash-while-allegements-trickled.md) | A message that is due goes at once | The notice of a bar passes one that is deferred |
| [12653](bugs/12653-an-issuers-freeze-used-up-the-holders-quota.md) | A notice for each instruction is cheap | One notice has up to 64 |
| [12654](bugs/12654-after-the-upgrade-a-low-payment-passed-one-that-was-suspended.md) | The rescan comes before any lifting | The first lifting after the upgrade walks the book once |

A third test broke three of those five, and [the sums were designed again](an-unwoken-claim-has-no-place.md).

## Measured

On four cores of a very busy machine. The figures for format 7 are the test's own, from a quieter one.

| script | format 7 | now |
| --- | --- | --- |
| 10602: processor time for 5,000 freezes | 13 s | 1.6 to 2.4 s |
| 10603: from the opening to the commit | expired after 3.4 s | under 0.1 s |
| 10604: a stranger's longest wait beside 300 freezes | 5 to 6 s | 0.1 s |
| 10606: the same, after a freeze during a restore | over 20 s | 0.1 s |

Two of seven runs of 10602 ended in a broken pipe at its client, which opens 900 connections. That was not traced.
