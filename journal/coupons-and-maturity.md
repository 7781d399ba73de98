# Coupons and maturity

**Problem.** An issuer must pay every holder of an instrument once, although holders are silent, frozen or hostile, and although its own
node dies or loses its disk half-way. Nobody but the issuer may learn the register, and a plain trade must cost no more.

**Decision.** An event moves nothing by itself. The issuer's scheduler logs the register to itself in pages of 256 rows, and the cores of
the issuer and of each holder file one ordinary dated instruction for each row. [The manual](../docs/integrate/events.md) has the rules.

## Options

| question | taken | instead of | because |
| --- | --- | --- | --- |
| what pays | an instruction for each account | one trade for each 64 accounts | one silent holder would hold up 63 others, and all would learn of each other |
| who reads the register | the scheduler, which logs each page | the core, at `pay_from` | no step may walk a book, and the core may not read history, since replicas keep different amounts of it |
| at most once | the first page of each number stands, and an id is used once | a row for each account at the holder too | an issuer that pays twice makes a gift. It cannot take twice, since the holding is gone |
| telling all members | a cursor for each member, over the issuer's changes | one envelope to all | a member without room would refuse it for all. A member that is admitted later gets everything by the same path |
| when the issuer alleges | at once, with the terms ahead in the same envelope | when the link is calm, as others do | a holder has nothing to match until then |
| where maturities are kept | a table, and the earliest of all in the context | the directory's summary | a plain trade pays one comparison until the first maturity, and no summary grows with the number of bonds |
| a payment's event | each leg's memo, under a reserved id | a field in the update | no stored or sealed format changes, so every trade keeps its bytes |

## The edges

These are as of format 7. Format 8 changes the last round and large cash ([10390](bugs/10390-a-coupon-that-no-leg-holds-stayed-due.md)), and holdings that are redeemed apart ([10391](bugs/10391-returning-one-unit-stranded-the-rest-of-a-holding.md)).

- A cancellation that comes first closes its id, as an instruction's does. Otherwise a late copy of the announcement would pay.
- After a resumption an event is frozen at its issuer alone, by comparing two offsets. No payment commits without that node. An event that has
  filed nothing can be cancelled even after `pay_from`, since the lost history may have had just that cancellation.
- A payment that has used up its attempts goes on as `ID.2`, up to `ID.255`. A hostile holder could otherwise use the issuer's quota for ever.
- Cash that no leg can hold counts as `due`, and is never paid.
- A holder that redeems a holding by itself after the register has been read leaves that payment waiting for funds.
- The sweep keeps a coupon's history until its last page is older than the horizon, so that a twin that replays can read the same pages.
- At first only the call checked that the node still had `record_at`. With 0.1 s of history, 4 of 40 seeds then had a coupon that could neither be read
  nor cancelled, as a sweep had passed while the announcement was on its way. The announcement now carries the length of that history, and the core judges.
- The issuer of an instrument that an account has once held can send it coupons, which cost its node some quota.
- Announcements are in no party's stream, since each would then be stored once for each party. The gateway and the feed ask for those that
  changed in each stretch of the stream, with one call for all of their parties.

## What it costs

Each figure is from a quiet machine of 32 cores, with the profile `quick`, four sequencers and data in memory. The register has 100,000 accounts
at six members, of which the one with 1,000 is down. Meanwhile another member makes one plain trade after another.

| the issuer | 99,000 accounts are paid after | other trades' p50 and p99, against 6 ms when quiet |
| --- | --- | --- |
| keeps its disk, one run | 13.3 s | 15 and 49 ms |
| loses its disk when a fifth are paid, three runs at `1ba98fdc` | 16.2, 16.2 and 16.3 s | 22 to 24, and 93 to 98 ms |

The last 1,000 followed within 1.2 s once their node was back, and every account had its cash exactly once. In the first run the issuer's node took 0.25 ms of CPU for a payment,
of which its decider had 0.05. The test `a_coupon_reaches_each_account_once_...` does the same with fewer members, at any size, and wipes the issuer.

**So the aim of 30 s is met.** The second row is `checks/bulk/coupon BINARY 100000`, whose other trades each include a new TLS connection. The wiped issuer was ready again after about 2 s.
The aim needs the cores: on a machine with six times as much work as cores the same check took 122 s, and still paid each account once.

**A wrong guess.** At first a payment's allegement waited for a burst to end, as any other does. But the payments were the burst, and no holder
instructs until it is told. On a busy machine they went in fits, 64 at a time, and 20,000 took over 30 s. They now wait only for the node's window, and took 19 s there.

**A plain trade** meets one comparison of offsets and a few of an id's first letters. Three alternate runs of `bench --counterparty` at 6,000 a second gave 1.36 to 1.40 ms of CPU for
a trade before, and 1.42 to 1.46 ms after. The participants' share rose by 5%, but that of the sequencers and the mediators rose by 2%, whose work is unchanged. So up to about
3% is unexplained, and has not been profiled.

## Whether the checks would catch a fault

Each was taken out in turn, and then the tests of `simulator/tests/events` and 14 or 30 of `EVENT_SEEDS` ran. Those of 30 included [combined runs](#in-combined-runs). A seed that fails with every check in is not counted.

| invariant | the fault | tests that fail, of 23 | seeds that fail |
| --- | --- | --- | --- |
| at most once | a payment that has settled is filed again | 8 | 13 of 14 |
| no holder delays another | a page waits until the earlier ones are paid | 4 | 7 of 14 |
| a holding only after maturity, for its price | a redemption lacks its cash | not run | 15 of 30 |
| | a holder takes the issuer's word for the terms | 1 | 0 of 14 |
| | a matured instrument can be transferred | 2 | 9 of 14 |
| | a redemption waits for no earlier trade | 1 | 0 of 30 |
| a coupon debits no holder | it takes a unit back | not run | 16 of 30 |
| | a holder takes a coupon on what it never held | 1 | 0 of 14 |
| the register | it is read as of now | 3 | 10 of 14 |
| | the issuer's own holdings count | not run | 21 of 30 |
| | the sweep does not spare it | not run | 5 of 30 |
| | a page may have any number | 0 | 0 of 30 |
| a cancellation meets no payment | it is taken after `pay_from` | 3 | 8 of 14 |
| a resumption freezes an event | it does not | 2 | 1 of 14 |
| a maturity ends the collecting of cash | it has no timer | not run | 0 of 30 |

No seed has a hostile issuer, so only the tests cover what a holder checks.

## In combined runs

At first `EVENT_SEEDS` did not draw all that a combined run draws, and only 5 payments in 80 seeds were still to make when the log was resumed. Now every third
is a combined one, and coupons pay later. Five of the first 80 such seeds still waited long after the last fault. **None had left a funded payment unsettled.**

| seed | waited for | cause |
| --- | --- | --- |
| 79000000158, 79000000191 | a payment to settle | The check's own. The market was closed for an hour, and the check knew no calendar. It now asks the simulator's model of that, and not the node |
| 79000000017, 79000000119, 79000000188 | a trade, an instruction and a change of mandates | [9300](bugs/9300-each-try-of-a-setting-cost-quota.md). Tries of settings had used up a quota of 20,000 bytes a second |

Of 467 such seeds after that, one failed. In 79000000728 a backup had 117 parts, of which a node reads back two every 0.7 s, and the damaged one was mended after 30.8 s.
So runs with custodians and damage now get one such round, if that is longer than the usual 30 s. No other run's limit has changed. Then 451 new seeds passed, of which a third were combined.

The test demands again that some event is paid after a resumption, and some left frozen. The second was met in none of its 40 seeds, until issuers also announced coupons just before a disaster. It then was 7 times.

Two readings had said that no seed sends a coordinator's two roles in one notice. The back offices have done so since `bbcc006f`, but no test demanded it. One now does,
and counts only calls that have sent that notice and been answered.
