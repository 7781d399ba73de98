# An independent record of format 7, against the promises

An independent test widened the mixed load and its checker, and ran them on `1ef33cd4`. It found [12000](../bugs/12000-trades-expired-while-an-issuer-had-yet-to-reopen.md) to 12004. Its loads are not kept in the repository.

152 of 307 promises were judged, and 13 of those broke. "Held" means only that the rules named found no breach in these runs. Most rules judge a part of their promise, and a promise that held here may be broken by a known bug that these runs did not meet.

The runs were four of load.py (151,000 calls and 23,000 commits; one with floods, one over three sites with pruning), all with rotations and three with quotas; eleven of shocks.py, with nine resumptions; and two of edges.py.
Three of the loads were checked with `KNOWN=1`. In the last, every rule of check.py caught its forgery. Four `POSTPONED` attempts in the flood had no cause that the checker knows. The three that I read came as a suspension ended, when low priorities give way.
Three breaches that shocks.py reported were its own faults, and it has been corrected: an instruction given after its cancellation, a coupon counted as bonds, and a member with no history.

## Tried, and sound

- A rotation with 40,000 released instructions. Waiting trades after the old keys have lapsed. Deadlines of "for ever".
- A resumption with 60,000 open offers, thawed and settled. Two resumptions in a row, with rotations in the lost time, and old or damaged disks after them.
- 20,000 high priorities, each with its own `settle_from` (the lead on `Sums::read`): no payment failed or took over 0.3 s.
- 3,800 cancellations over a quota did not delay the holds after them.

## Leads

- 2,000 coupons that fall due together took 90 s to pay two holders on an idle ledger, at 20 to 33 events a second (`PAUSE` in core/events/registers.rs). No promise names a time, but a cut-off would roll them to the next day.
- While 40,000 thawed offers settled, there was a gap of 4 to 8 s with no settlement. It was seen once, and may have been the machine.
- 12000 with over 32,768 trades: their pauses fill the scheduler's `NEWS` queue, so that new trades may depend on the rescan. A ring with one such trade is probably batched and aborted again and again.
- From reading: `may_have_stopped` does not count a freeze by resumption as a cause, and so may say `OVERLOADED_UNTIL_DEADLINE`.
- Two resumptions with `HISTORY=8` passed every rule of shocks.py but its comparison of histories. That reads from offset 0, and takes `HISTORY_PRUNED` for an empty history, so it is of no use with pruning. I did not compare them otherwise.
- Not tried: a resumption under traffic, floods of the largest trades, slow readers, and `Waitlists::load` with very many accounts.
