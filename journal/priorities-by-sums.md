# Priorities go by sums

**A low payment spends only what is left after all normal ones that are matched, due and not held, as every payment already did after the high ones. No clock has a say between ranks, and no priority ranks as normal.**

## The problem

A side releases as soon as its balance covers it alone, and the coordinators then decide whose attempt is first. High priorities were kept by sums. The others were kept by a timer: an attempt gave way to a higher contender for a quarter of a second, at most four times.

| bug | what happened |
| --- | --- |
| [4205](bugs/4205-at-a-busy-opening-low-payments-take-half-of-the-cash.md) | The nodes need 1 to 3 s to attempt 500 payments that fall due together. So 218 to 261 low ones settled, with cash for only the 500 normal ones |
| [4303](bugs/4303-a-low-payment-overtakes-while-a-high-one-is-in-flight.md) | The timer's own arithmetic counted a high payment in flight twice |

Bugs 3960 and 3961 had each added to that timer.

## The options

| option | verdict |
| --- | --- |
| Wait longer in a crowd, as an unapplied patch did | Another timer, which a slower machine outlasts |
| Add up the contenders at each vote | No new rows, but each low payment would scan all normal ones that the balance covers |
| Four ranks, with normal above no priority | Offers are normal and plain instructions have none. An offer that waits for its counterparty would stop every plain instruction, and two banks could gridlock without having named a priority |
| Count a normal instruction from the moment that it is matched | Exact, but a coordinator's own side is matched for one trip through the log in every trade. The main job would write a sum for each, and on a row that all of an account's trades share |
| **Count it once it is a contender,** which is once it is matched and alleged | Chosen. A trade that settles within half a second writes nothing new |

A claim is a row of its own, and not the contender's place, since it must last through an attempt. Otherwise a low payment could slip in between a rejection and its verdict.
A suspension must end a claim, which a contender's quarter of a second had never needed. Only the instructions that it touches are assessed again.

The upgrade walks no book. What was waiting then gets its claims when a low payment first asks for the same funds, and that is before the vote on it.

## What stays on a timer

The order within a rank. Sums there would let one payment that cannot settle stop all later ones, which is what a high priority is for.

## What it cost

A low payment waits behind a normal one that cannot settle, until that is held, lowered, cancelled or expired. Three tests had demanded the opposite, and now demand this.
A normal instruction that waits writes two more rows. The main job's trades settle before they are alleged, and read and write nothing more.

The cross-priority half of `contenders.rs` moved to `legacy/`, since old logs must vote as they did. So no line was deleted from the project, and about 170 were added.
