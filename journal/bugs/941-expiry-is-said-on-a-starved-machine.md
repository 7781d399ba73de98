# Bug 941: on a starved machine, trades that an overload has held up are told that they expired

**This bug is open.** It is what is left of [209](209-expiry-said-under-overload.md).

**How it shows.** The script of 209 gives a whole cluster two cores and 7,000 trades a second. If other work competes for those cores as well, some instructions that were funded and sent in time end as `EXPIRED`, and not as `OVERLOADED_UNTIL_DEADLINE`.
At a load average of about 150 on 32 cores, that was between 500 and 7,900 of 70,000. They do not settle, and no party is told that they did. Only the reason is wrong.

**What causes it.** That has not been traced in those runs. The fix of 209 rests on some node having seen a sign of the overload, and told a sequencer, before the log passes the settle-by time, and a node that gets no turn can do neither.
The fix of [603](603-elections-prolong-an-overload.md) is not the cause, since a build from before it failed in three runs of three at the same load.

**What was done.** The message of `EXPIRED` said that the trade "was not sequenced before its expiry". That was false of an instruction that had had attempts, and pointed at the sender. A starved node looks like a paused one, so no node can know the cause.
The message now says only that the time has passed without a settlement, and that the code does not say why. The documents say that it does not rule out overload. The choice of the code is left to the work on shedding load early.

**Which test shows it.** `checks/breaches/941-expiry-said-on-a-starved-machine.py` is expected to fail. It depends on timing.

**The script could hide the worst case.** It asked whether any trade had been told of the overload before it looked for expiries. So a ledger that was too starved to tell any gave "there was no overload", as one run did.
It now looks for expiries first, goes on to its next try, and prints how the trades ended. With admission levels the bug is still there: two runs had 1,596 and 1,341 such trades.
