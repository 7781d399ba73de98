# One window, one queue, one cut

**This is a trial, and is not in the product.** [Its patch](one-window-one-queue-one-cut.patch) applies to `08da22fd`. On real nodes it rides out a pause, but it is worse for the usual mix, and slow to begin a cut.
The sections up to [On real nodes](#on-real-nodes) describe its first form. Its pages of the manual are still that form's.

Overload control is six mechanisms: paces for readers, a sender's own pace, limits for single senders, admission levels, deferral, and the client's throttle.
Each was added to mend the one before. In the trial, calls wait in one queue, behind a window for each member that they need, and only a lasting excess is refused.

## The problem

On separate machines, every run above 4,000 trades a second broke in the same way: [a hiccup of a second, and then seconds of refusals](three-sites-on-machines.md).
At 20,000 offered, the counterparty's decider [idled for a fifth of the time](where-the-time-goes.md) while 44% were refused.

The leader sees only delays. A stall and an overload both raise a delay, so its controller has rules to excuse a stall, and each is wrong somewhere.
And a level bounds a share of what is offered, and not an amount, so a queue grows to seconds before one holds. Paces make up for that, by refusing one side of a trade.

## The roofline

A bottleneck with capacity C can settle C, if it never idles and does no work for a trade that another side has refused. A pause of p seconds at a load of u leaves a backlog that drains
in p·u/(1 − u), which is 2.3 s at 70%. In order of arrival nobody waits longer than about p. In any other order somebody waits up to p/(1 − u), which is 3.3 s, and beyond a deadline of 3 s.
So a hiccup needs a queue in order, and no refusal. An overload needs the opposite, since in order everybody ends up late. **Only the offered rate tells them apart, and only a node sees that.**

## The design

The paths are the patch's.

| part | where | what it does |
| --- | --- | --- |
| a delay | `sequencer/src/replica/flow_control/backpressure.rs` | The leader tells all how long work queues at each member: in its stream, and in its scheduler. Of twins, the quicker counts. A silent member has none |
| the window | `stream/src/admission/window.rs` | A call's slot returns after a round trip and that delay. No more are out than return, at their recent peak, in a round trip and 160 ms, or 70 ms for work that can wait |
| the queue | `stream/src/admission/queue.rs` | Calls wait in order, in the line of a member that has no room. They are woken, where they used to poll |
| asking | `stream/src/admission/demand.rs` | A node asks for a cut if it is offered a quarter more than it serves for 0.6 s while its queue stands, or if that has not shrunk for 1 s. After a stall it waits for 5 s |
| the cut | `sequencer/src/replica/flow_control/cut.rs` | One for each busy member, steered by what it reads over what it is sent, and by the least of its last five delays |

A slot returns by time, and not when its call ends. So no trade that waits for funds clogs a window, and a coordinator's two calls cannot wait for each other's slots.
A twin that lags holds none of its callers back, since its window goes by its member's delay.

## What was tried

Unless they name real nodes, figures are single runs in simulated time, on real sequencers and outboxes (`sequencer/src/tests/markets.rs` and `overload.rs`). Goodput is the share of capacity that is final within a second.

| form | a market at twice capacity | a counterparty at twice | one reader at twice |
| --- | --- | --- | --- |
| admission levels and paces, whose tests demand | 0.9 | 0.9 | 0.85 |
| each node steers cuts of its own, by its queue | 0.08 | 0.09 | 0.34 |
| **a node asks, and the leader steers by the delay** | **1.00, and 1.00 at four times** | **1.00, and 0.96 at four times, across sites** | **1.00** |

These are from before the changes for jitter, below, after which the counterparty had 0.99 and 0.92. The old control was not run beside them, so they show no gain over it.
At that point a pause of 1 s in the counterparty, a bank, an issuer, the mediator or the log, at 70% with the swing, refused nothing, and the longest wait was under 3 s.

**The study's trial** had one window for a whole node, served by rank, and a cut that each node published. On real nodes it reached 90% in one run of three, and gained nothing for the usual mix.
It could not be taken as it was: with one window, a slow issuer stops all of a node's trades.

**Cuts that nodes steer** were my first form, and keep the leader out of it. It failed for two reasons. Such a cut holds a queue at the node, so the window stays full, and each of a trade's three passes
through the bottleneck takes a whole window: 900 ms at best. And what a full window serves comes in lumps, so each sender's estimate swung, and a dozen of them steered one delay against each other.
The cut must aim *below* the window. The window is then only a guard, the flow is smooth, and one controller has clean signals.

**Smaller findings.** Several were changed in one step, so each effect is put down to its likely cause, and was not measured alone.

| what | effect |
| --- | --- |
| The outbox's delay closed every line, and not only the node's own | Calls scattered over the lines of innocent members, so none seemed long |
| A delay by the oldest envelope's age alone, less 100 ms for its report | A burst of 30,000 overshot, and other trades waited up to 1,349 ms. By the line's length too, and the 64th envelope's age, 562 ms |
| Credits only after one submission had waited 100 ms for a reader | A single sender at its unread window looked overloaded itself: goodput 0.68. By the wait of its queue, 0.99 |
| Every line needs its own proof of an overload | The second issuer got no cut for seconds, since the first cuts hid the excess: 0.55 in the third and fourth seconds. Once one line has its proof, 0.83 to 1.00 |
| A window that takes any delay of the log for a queue | A leader that was 200 ms slow starved a member with 30 trades a second. A short outbox now has no delay, and the least round trip is forgotten in 4 s |
| An excess judged against the best rate of the last seconds | A rising swing during a stall of the log looked like an overload, and 428 were refused. A stalled line now shows none |

**Simulated time had no jitter, and that hid the worst fault.** On real nodes, on a machine that other work had starved, the second form fell to 200 to 700 commits a second where the old control, in an earlier run with a similar ramp, kept about 3,400.
Every member showed 100 to 300 ms of delay whatever the load. A window of what has just returned shrinks by aim over delay in each round trip, so a delay that is no queue takes it to nothing. The cut followed it down.
The study had said "best recent rate", and I had taken the latest, since it closes by itself in a stall. Windows now go by a peak that halves in 10 s, and a cut by the least delay of 200 ms.
`jitter_starves_no_window_and_causes_no_cut` freezes every member for a third of the time. It was written with the fix, and not run without it.

That test showed one more cause of trouble after a hiccup, **which the product has too.** `resize_windows` halves a lagging member's allowance for its *own* notices at each report, down to 16, and the member then stands nearly still for a second.
The patch exempts that allowance, in one line. Without that, the final form settled nothing in time under jitter at twice capacity. It may be worth taking by itself.

A rate that rose slowly past capacity got no cut at all on real nodes, and 12,900 trades missed their time. The driver's bound on open calls probably hid the excess. That is why a queue that no stall has left now stands for only 1 s.

**The memory of refusals stays,** although the study would delete it. Retries come back for up to 16 s, about as fast as they were refused, and have the lowest ranks. Without it they prolong the cut by that long.

## On real nodes

All runs had 20 participants, six sequencers in three sites, 100,000 contracts and a flat rate, with the nodes on six cores of a quiet machine. Three or four clusters ran side by side.
A counterparty's trades had 3 s, and its capacity there is about 5,500 a second, by the commits after a pause. Runs that should be alike differ by a third and more.

**The first form against `22a5a70c`,** in three alternate runs of 13 s. Goodput is from the fifth second on.

| load | the product | the trial |
| --- | --- | --- |
| a counterparty at 15,000/s: goodput | 652, 3,680, 1,202 | 876, 4,131, 3,995 |
| the usual mix at 17,000/s: goodput | 5,618, 6,645, 8,013 | 4,174, 6,334, 6,233 |
| a counterparty at 5,000/s that pauses for 1 s: trades that ended with a code of overload, which some unfunded ones get too | 24,784, 8,296, 77 | 410, 368, 202 |

The product's level swings, and the trial's cut is steady once it has begun. But that took 5 to 10 s, in which hardly a trade was on time. For the mix, the product has a level for the whole ledger and the client's throttle, and the trial has neither. We did not find which matters.

**Then we tried to make asking simpler.** Each row is six runs with different constants, with a surge from 3,000 to 11,000 a second for 8 s.

| a node asks for a cut | what happened |
| --- | --- |
| if a line holds 1.25 s of *work* at its best rate, and that grows. A pause leaves less, so no stall needs an excuse | **A cut came after 7 s or never, and commits fell to nothing.** The driver keeps at most 8,000 calls open on a connection, so the node's queue stops growing, and the rest ages in the client. Calls then arrive with too little time, go in, and expire. In simulated time, which has no such bound, three more tests failed |
| on a sudden excess, or once a tenth of its calls run out of time: 1.2 s before their deadline, or after 2 s. **This is the patch** | The host disturbed three runs. In the others a cut began after 1.5, 5.5 and 6.5 s, and goodput reached 3,200 a second only in the first. A pause of 1 s at 4,000/s lost no fundable trade in any of the three |

What these runs taught:

- **A real client hides an overload.** Any rule that looks at the length of a node's queue, or at its offered rate, can be blinded by a bound on open calls. The deadline is the one signal that survives. The simulated markets need such a bound.
- **A slot that returns with the notice overstates capacity.** Notices are cheap, and a trade's dear passes come later. So in a surge's first half second a window learns a peak well above what can settle, and then keeps 500 to 900 ms in the stream, whatever its aim.
  The same peak probably makes an overloaded line look stalled, which is what delays the cut. With `STALLED_BELOW` at 0.7 no simulated overload had any goodput.
- **After its own pause, a counterparty crowds out the banks.** Its window opens wide, and theirs close on the delay that it makes. A small bank then sees an excess, and asks for a cut. The rule for a line that has slowed, `SLOWED`, did that in the test of pauses. Without it that test refuses nothing, and the test of sudden overloads still passes.
- **Goodput under a cut was poor even with an empty stream,** where the counterparty had one core to itself: about half of what it had committed just before. We suspect what a refusal costs, which is a parse, a look into the store and a formatted message for each of two calls. It was not profiled.

## Where it stands

The patch still has `SLOWED` at 1 s, and aims at 160 ms. These figures are with `SLOWED` out of reach, which is the next change to make.

| test | what happens |
| --- | --- |
| `at_seven_tenths_of_capacity_a_swing_and_a_pause_of_any_node_lose_no_trade` | Nothing is refused. After the log's pause at the top of the swing, the longest wait is 3,006 ms, against a bound of 3,000 |
| `no_window_holds_back_a_swing_of_up_to_thirty_thousand_a_second_across_sites` | 263 ms against 250, whatever the windows' aim. So it is probably the log's gap between entries |
| `no_trade_is_held_or_far_overtaken_in_a_flood_of_starts` | The patch has a fix, `has_rival`, which was not run |

**Never run on any form:** the simulator's tests and seeds, the node's and the client's tests, the tests on real processes, and the scripts 990 and 991. Format 7's declarations need blessing.

**What to try next.** Keep the product's levels, which begin within a second and see the whole ledger, and let the window and the queue replace only paces, limits and deferral. Those are what [hiccups set off](bugs/8700-a-reader-that-was-catching-up-got-a-pace.md).
Return a slot when its trade's request has been read, or charge a notice for all of its passes. And profile a refusal first, since it bounds goodput under any control.

## What it would leave

- **2064 stays open.** Where processors are shared, the busiest bank has a cut of its own above the issuers', and gets 0.68 of the mean share. The leader cannot see whether less work for others would make that bank faster.
- A member that reads at under 60% of its best gets no cut for 3 to 4 s. Its calls are refused after 1.5 s in the queue meanwhile.
- A client that bounds its open calls, and does not count its own wait in `sent_us`, hides the excess. The cut then begins only once the queue has stood.
- The scheduler's line for attempts, and `check_backlog`, now serve only when an outbox is full. They could go.
