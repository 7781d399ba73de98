# A mediator keeps its position

A mediator now saves how far it has read once a second, and shows that at its next start, so that old disks halt before they fork beside it.

## The problem

[Bug 2353](bugs/2353-a-store-that-was-away-vouches-for-old-disks.md) was called a limit, since everybody who knew better was away. [A second reading](reviews/review-the-proofs-of-the-limits.md) saw that its own script
started both mediators again, which had read all 15 s of the lost time. A mediator that kept running had always objected. One that restarted began from the default position, which every log has.

## What it does

- Once it has caught up, it hands its position and epochs to a thread once a second, and never waits for that. The thread overwrites one of two slots and syncs, with the code of a participant's `told` file, which has moved to `link`.
- At a start it subscribes from that position, and opens its outbox on it, so a leader's audit hears it like any member's. A head proves that the log has the position. It then subscribes again to the recent past, as before. That costs a start one more connection.
- It never vouches, so the log waits for no mediator longer than it did, and a mediator still needs only its keys.

| its file | what follows |
| --- | --- |
| is missing, damaged or cannot be written | it shows nothing. If it cannot write, it warns |
| is old, even from before what is pruned | the log has that position, and names its head before it reads anything |
| is of another ledger | the position is not authentic and proves nothing. It starts afresh |
| is of a branch that an order gave up | it is told so, and starts afresh |
| proves a loss | the sequencers halt. It starts afresh and waits, so it needs no restart after `resume-log` |

The file is replaced only once the mediator has caught up with a log that is served, so a further restart during the halt shows the proof again.

## The options

| option | why not |
| --- | --- |
| Write before each verdict, as a participant does before an answer | It would close the last second, but put a write on the path of every trade |
| Show the position only in the outbox | An audit would hear it, but a mediator that came late would only be hung up on, and would then help the fork to trade |
| Read on from the position | It needs the registry from the beginning, and nothing but the last moments of the rest |
| End with `LOG_FORKED`, as a running mediator does | Another ledger's file would keep it down for good |
| Judge its position as a participant's | That asks for a second order if the first would send the reader's clients back too little. A mediator has no clients, so a stale file would halt a resumed log for nobody's sake. Any order that gives its position up is now enough, also for a mediator that kept running |

## What is left

The fork of 2353 still happens if every mediator that ran in the lost time is away or wiped, or if that time is within a mediator's last second. One that is back halts it then.
The simulator's mediators keep no file, so only tests on real processes run this shell. It costs one small sync a second, off the loop, which [a profile](reviews/the-end-of-the-known-losses.md#freezing-the-ticket-and-a-mediators-position) did not show.

**Tests:** `a_mediator_that_has_restarted_halts_old_disks_and_none_needs_an_operator_afterwards`, `a_mediator_with_a_position_that_is_old_or_not_of_this_ledger_decides`,
`a_mediator_of_a_branch_that_was_given_up_calls_for_no_further_order`, and the script of 2353, which now demands the halt first, and then stages what is left.
