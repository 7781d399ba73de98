# Bug 331: clocks that were ahead for one start

**How it showed.** All three sequencers started once with clocks that were 30 days ahead. With the clocks put right, the ledger's time stayed 30 days ahead, and would take
eight years to come back (`checks/breaches/331-clocks-ahead-for-one-start.py`).

**What caused it.** After every replica has been down, time jumps to the earliest of their clocks. It cannot go back, because a time is also an offset, and it is steered by one per cent at most. `resume-log` jumps in the same way.

**How it was fixed.** A member says what its wall clock reads whenever it dials. Before time jumps by more than two hours and five minutes, most of the members that are up must agree, to within as much, that it has got that far (`replica/clock_witnesses.rs`).
Each member counts once, governance counts as one, and the mediator does not count. Unless most of all the participants agree, the others are given 3 s to be heard. Until then nothing is stamped, and health names the members that disagree.
The log goes on by itself once one sequencer's clock has been set, or the members' clocks, if those were the wrong ones.

**Why it waits, and does not take the members' time.** Sequencers whose clocks are a month ahead cannot tell that from members whose clocks stood still through a month's outage. Going on at the earlier time would then bring back
[bug 104](104-time-stayed-behind-after-an-outage.md), in which an expired mandate moves cash, and would put that in members' hands. So a member's clock can delay the log, and never chooses its time.

**Which tests show it.** `clocks_that_are_all_far_ahead_at_a_start_make_the_log_wait_until_one_is_set` and `a_log_is_not_resumed_at_a_time_that_the_members_dispute`, in `sequencer/src/tests/ordering.rs`, fail without the fix, and the script now holds.
`members_whose_clocks_stood_still_through_an_outage_never_hold_time_back` and `a_long_jump_needs_most_of_the_members_that_are_up` hold the fix to its own rules.

**What it cost.** Each connection begins with one more message, in format version 3. After an outage of more than two hours, or a first start that long after `init`, the sequencers are not ready until a participant or a governor has dialled,
and for up to 3 s more. If half of those that are up then have clocks that are hours behind, or lie, the log waits for them to be set or stopped, or for more to come.

**What is left, and why it cannot be fixed.** Take two histories. In one, every machine is off for a month. In the other, every machine is restarted at once, and the sequencers and the members that are up get the same clock, a month ahead.
The disks, the messages and all clock readings are the same in both, so the replicas do the same in both. The first needs the jump, so the second gets it. A clock that counts from the boot begins afresh in both.
Without a restart it would be no proof either, since it stands still while a virtual machine is paused. If most of the members that are up share the error, the few right ones look like members whose clocks are behind, and no minority may halt the ledger.
Errors of up to two hours are within what the ledger allows between clocks, and are steered out in nine days.

**When it was attacked.** A second reader tried it on real processes: an outage of three hours with no participant up and then with one of three, and wrong clocks on either side that were set without a restart
(the scenario *clocks-confirm-lost-time*). The log went on at the right time in each case. By reading, no minority of members can hold it up, and a member's word counts only with its pinned certificate and its pass.
