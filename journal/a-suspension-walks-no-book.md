# A suspension walks no book

**The step that brings a suspension reviews 1,024 timers, and the rest of the book follows at 6,400 a second. No payment passes one of higher priority meanwhile.**

## The problem

That step read every open instruction, to find those whose standing changes. A member with a very large book voted on nothing for seconds. The walk was there for one promise: from the offset at which a suspension ends, an instruction that it had stopped keeps its funds from lower ones again.
Votes on suspended trades never needed it, since they read the registry.

## The options

None was timed. The stall is the known issue, and the test counts rows.

| option | verdict |
| --- | --- |
| Stop after one page, and leave the rest to the scheduler's rescan, which already has each instruction looked at again | One line. But the rescan goes by deadlines, so a normal payment could pass a high one that it had yet to reach. That trades a stall for a broken promise |
| Index open instructions by the parties and instruments that they name | Several more rows for every instruction, and a suspended counterparty may be in all of them |
| Postpone every attempt until a paged review is over | The same stall, only longer |
| **Page the review, list the stopped high priorities, and have low ones wait** | Chosen. It reuses the pages of [a new calendar](a-date-is-stored-as-a-date.md), and costs a row only for a high priority that is suspended |

A normal instruction keeps funds only from low ones, so those wait for the whole review. A high one keeps them from all, so `DORMANT` lists those that a suspension has stopped, and they are reviewed at once.
The other direction needs nothing: one that is suspended and not yet reviewed only keeps its funds for longer.

## What it costs, and what is left

With a million open instructions the review takes 156 s, in which low priorities do not settle. Within one rank, a reinstated instruction has no place among the contenders until it is reviewed.
A suspension that has stopped very many high priorities still stalls the node when it ends. `DORMANT` also lists those that a freeze or a maturity has stopped, so any suspension looks at them too.

**Very many expiries at one instant were not mended.** Their bucket lets 50,000 a second through, and a busy core needs 20 µs or more for each. A slower bucket would hold up every later timer,
and an overload's own expiries could outrun it for ever. It needs a second queue, in which timers that end together wait behind those that are merely due.

The test is `a_suspension_reviews_a_large_book_in_pages_and_lets_no_payment_pass_a_higher_one_meanwhile`.
