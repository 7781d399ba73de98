# A date that has begun keeps its statement

No calendar may change the date of an offset that has passed, and an expiry is a fail of one day only.

## The problem

Format 6 protected only days that had closed. A movement is reported as it commits, with a value date, so the date under way was
promised already. Each way to change it had become a bug, and each fix had added a guess:

| a list could | bug |
| --- | --- |
| drop the date that had begun | [5101](bugs/5101-a-late-holiday-gave-a-payment-two-value-dates.md) |
| pass over the dates after the last listed close | 3625, [4489](bugs/4489-a-payment-gets-a-date-that-governance-passes-over.md) |
| close a day in the past | 2804, 3486 |
| be empty, and so forget days that were dated far ahead | 3062, 3621, 3946, [3841](bugs/3841-an-empty-calendar-forgets-a-rehearsals-closed-days.md) |
| cross the close on its way, and be confirmed though ignored | [3061](bugs/3061-an-extension-of-a-closed-day-was-confirmed.md) |

## The rule

`Calendar::followed_by` keeps one invariant for any list at all: `date_at` of a past offset, and where that date began, stay the same.
A property test checks that for every hour under random lists and empty ones. A governor refuses what the nodes would have to bend, and
gives its submission an expiry just before the next offset at which its check could come out otherwise.

| question | options | chosen |
| --- | --- | --- |
| A list leaves out the date that has begun | Refuse it, and have the operator list a holiday with an end. Or make it a holiday | Refused if the day has opened, and otherwise a holiday. A calendar that ends on Friday and is renewed on Saturday would else need Saturday listed |
| A node gets a list that breaks a rule | Pass over all of it, or bend it | Bend it. A node cannot answer the governor, and a list that is played again after a lost log must still count |
| A close that has passed | Move it up to the list's own offset, or refuse it | Refused for a listed day, since the operator would believe in a close that never was. A list that adds today after its close is taken, as a ledger founded in the evening needs |
| Dates after the last listed close | One open date until the next list, or days in UTC | Days in UTC, as after an empty list. Their statements then come on time, and not in a heap |
| Rehearsals | Forget them (format 6), or keep every closed day | Keep them. So only a ledger founded with `for_tests` may close a date before its eve. That check is the governor's, and nodes need no flag |
| Where a holiday is shown | Among `days`, or apart | In `earlier_days`. My first version showed it among `days`, where it displaced `days[0]` for every program that had just listed a first calendar |

Calendar files and the command line take local times through `jiff`, with a copy of the zones for machines that have none. A time
that a change of the clocks skips or repeats is refused. `jiff`'s default would have guessed.

## Each day's fails

A side learns a stranger's deadline only by word of its expiry, and a statement waits 5 s for that. A later word was thrown away, so
the trade was `UNSETTLED` on one day and `EXPIRED` on the next (4104, 4321).

| option | why not |
| --- | --- |
| Count the 5 s from the log's first entry after the close | Twins see different batches, so no node knows that entry. It would not help 4104 |
| Log a mark when a day's fails are final | It is one more timer and notice, and a node that is down still makes the word late |
| Never count a word from after the close | The ordinary case would turn from `EXPIRED` into `UNSETTLED` |
| **Store the late deadline apart** | Chosen. The final statement stays, and the later day knows that the fail is not its own |

A trade that was not due at the close is on no earlier statement, so it is listed when the word comes. Otherwise it would be on none.

## What it cost

An operator can no longer close a day by giving the present time, and gives one a few seconds ahead. `examples/dated.py` needs a
cluster of its own. Tests that closed a day after the fact now list it first, and no test on real processes can put a commit at the
very offset of a close any more. Nothing was added to a trade's path, apart from one read and write for a deliverer's match (4401).
The rules of format 6 stay, for replay, in 80 lines of `ledger/src/calendar/legacy.rs`.
