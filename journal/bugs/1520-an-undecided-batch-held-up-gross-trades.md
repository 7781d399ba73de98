# Bug 1520: undecided batches made a party's gross trades fail

A [second reading](../reviews/review-netting-safety.md) had argued that a hostile agent could hold funds by showing batches only to an issuer. On the stage it was real, and wider than argued. No release had it.

**What it allowed.** The agent sent a batch every 250 ms, each of which reserved all that a bank had. Twelve of the bank's twenty ordinary trades meanwhile failed, although they were funded and did not allow netting.
It worked alike in four ways: a batch shown only to the issuer, one kept from the mediator, one on which the agent never voted, and one on which any other member never voted. The last needs no hostile agent.

A fifth way needed no batch at all. A node *earmarked* funds for 500 ms whenever it gave releases, three times for each instruction. By asking for many in turn, the agent kept them from the party's waitlist for as long as it liked.

**What caused it.** A batch reserved for a whole decision timeout, and a trade waits for half of one. The only limit was a rest for each instruction, which bounds nothing for an account that has many.

| option | verdict |
| --- | --- |
| Rest the account, and not the instruction, after a release that led to nothing (argued) | An owner's node cannot see a batch that only the issuer was shown. Honest proposals fail too, and a hostile agent can mix good batches with bad. |
| A node takes its approval back when a trade queues behind a batch (argued) | It would delay that trade by only one round. But a vote would change, on which twins, early verdicts and the alarm for stolen keys all rest. |
| A shorter deadline for a batch at every node (argued) | A verdict that comes late would be lost, so a slow mediator would undo batches that all had approved in time. |
| **The mediator aborts a batch that lacks a vote after a quarter of the timeout (built)** | Chosen. Queues go by timestamp, so every batch ahead of a trade has ended before that trade gives up. The verdict is still a function of the log. |

The mediator must then read every batch. A batch's common bytes now end in a mark, as those of carbon copies do, and the sequencer refuses that mark without a part for the mediator.
The mediator already aborted at once if any confirmer was left out. Earmarks are gone, since the [model](../searching-for-batches.md) settled the same value without them, to within its noise.

My first version sealed these aborts at the end of whatever the mediator had just read. Seed 76000000015 rotated its keys in between, so the verdict's bytes depended on how the log had been cut into reads. It now seals them under the keys of the cutoff.
Seed 76000000482 has a timeout of 400 ms and votes that take over 100 ms, so no batch ever committed. The cutoff is now 250 ms at least, and the promise needs a timeout of a second or more.

**What is left.** A batch can still delay a trade that needs the same funds, by 500 ms at the default timeout, and a hostile agent can do that again and again. It can make none fail.
A member that never votes aborts the batches that it is in.

**Which tests show it.** In `simulator/tests/hostile/batches.rs`, `batches_that_are_left_undecided_one_after_another_make_no_gross_trade_fail` and the two after it.
In `simulator/tests/netting.rs`, `releases_that_the_agent_never_uses_keep_no_funds_from_gross_settlement`. All four failed without the fix.
Four older tests had sent batches without the mediator. They now assert the refusal, or leave the batch undecided in another way.
