# Bug 935: the simulator's operator did not follow the guide where no witness could vouch

**How it showed.** After [800](800-old-disks-vouched-for-themselves.md) was fixed, seeds 52080000416, 52080000439, 52080000912 and 10580000657 failed. In each the leader waited to check its log, as the object store had no recent note, and one participant was silent.

**What caused it.** The halts are right. Before 800, a segment could vouch in place of a note, which is what lost commits.

- In the first three, faults had damaged the notes, the power failed everywhere, and the hostile member never shows a position. A damaged note may have shown a later commit, so the sequencers cannot tell this from old disks.
  The operator did ask to resume the log, but the checkpoint in `ends/` or `registries/` was damaged too. That is the record of earlier orders, so the order waited for it and named it, [as documented](../../docs/operate/recovery.md#a-damaged-or-altered-archive). Nobody put it back.
- In the last, three of five sequencers really had old disks, and a participant stayed away. The store had four short outages. A leader notes nothing after a look at the store has failed, until another succeeds, and looks once a second.
  Those looks fell into three of the outages, and the one note that was begun in between had not been stored when its leader was killed. So the last note was 3.6 s before the log's end, and said nothing of what followed. The operator gave orders only at `LOG_LOST`.

**How it was fixed.** No node's code has changed. The simulator's operator now puts back the one object that a waiting order names, if a fault had damaged it.
After a disaster it also takes the way on if the leader names the participant that is kept away, and the store was disturbed in the log's last 3 s. That order is judged by the same checks as any other.
The promises and the runbook now say that damage or short outages can leave the store without a recent note.

**Which test shows it.** `a_log_for_which_no_witness_can_vouch_goes_on_once_the_operator_follows_the_guide`, in `simulator/tests/seeds.rs`. Of its seeds, only 10580000657 still failed without the change: in the other two, the checkpoint had come to be mended in time.
Seed 52080000439 still waited for ever. With this change it got its order through, and then showed the jump of the log's time that is [930](930-an-order-with-slow-clocks-put-the-log-ahead.md).

**What it cost.** Nothing more than 800 did. To look again sooner after a failure would make the last case rarer, but would not remove it.

**A second reader** found that putting back the named object is as strict as before, and that the new order meets the same checks of its offset. Its condition was too wide, since any earlier damage to the store, however old, counted as a missing note.
Only an outage in the log's last 3 s counts now, as that reader proposed.
