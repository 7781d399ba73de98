# Telling a member again what went to its lost keys

**The problem.** Between the rotation to a seed that is then lost and the one that gives it up, everything for that member is encrypted for nobody. Its senders counted it as told.
That was bugs [10300](bugs/10300-a-lost-seed-stranded-a-coupon.md), [10301](bugs/10301-a-lost-seed-left-events-and-freezes-wrong.md) and [10309](bugs/10309-the-remedy-for-a-lost-seed-did-nothing.md).

**The decision.** Every core begins one walk when keys are given up, in `participant/src/core/recovery/retelling.rs`. It takes 64 rows every 10 ms of the log's time, and only marks things as owed. The usual outboxes and the scheduler then send them, at their usual pace.

| it walks | and owes the member |
| --- | --- |
| the mandates that stand, and those that were revoked | each in an instrument that it issues |
| the states that issuers have given holdings | each of its own |
| the timers of open instructions | the record, the release if it coordinates, and a coordinator's words |
| the open offers | the advice |
| the cases that ended without a trade | the cancellation or the expiry, while that is of use |

Events need no walk, since the issuer keeps one place for each member. The member's own node renews its releases and records, and drops the offers that were alleged to it. No message says that one of those has ended, so it keeps only those that are alleged again.

**The walk begins 10 s later.** A node that lags may encrypt for the lost keys after they were given up, but nothing is sequenced more than `ONCE_WINDOW` after the offset at which it was made. For the same reason, an issuer does not move a member's place among its events during those seconds.

## The options

All were argued from the code, and none was timed.

| option | why not |
| --- | --- |
| Store one offset for each member, and let each assessment compare it with when the row was told. This was the plan | It serves open instructions alone. Offers, freezes and endings need a walk anyway, and every assessment would pay a read for ever |
| Keep an index of all that was sent to each member | It costs every trade a write, and has nothing from before the upgrade |
| Have the member ask | It does not know of what to ask: it has never heard of the payment |
| Find the cancellations among all instructions | Those are never pruned, so the walk would last hours. The parties that an ended case named are kept apart already, for latecomers |
| Have the member drop its copies of instructions too | Its matched trades would lose their ranks until each was told again |

**A trap that we met.** The walk goes by the timers, so an earlier deadline can move a row behind it, as in [10003](bugs/10003-a-trade-settled-before-its-date.md). [The function that moves a timer](one-function-for-terms.md) therefore marks the row itself. `an_instruction_whose_timer_moves_behind_the_walk_is_released_again` shows it.

**The upgrade** begins the same walk for all keys that were ever given up, and none if there are no such keys.

## What it does not mend

None of these has been staged.

- A counterparty has extended its deadline, and the old one passes while the walk is on its way to that row. One that passes earlier is [mended](bugs/12301-a-lost-seed-hid-an-extension.md).
- An expiry that had been answered once, to the lost keys, is not answered again.
- An issuer is not told again of a cancellation. The release that this revokes is under keys that no longer count.

The seeded simulator loses no seed, since its nodes share one file of keys with the witness. The cases are scripted on its stage, in `simulator/tests/lost_seeds.rs`.
