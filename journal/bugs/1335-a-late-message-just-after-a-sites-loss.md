# Bug 1335: a very late message halted the log just after a site's loss

**How it showed.** It cost time, and no commit. It showed in 2 of 200 new runs from seed 60,500,000,100, in which a site is lost, with the object store and a member, while the storm's messages are still up to 3 s late.

| seed | what a trace showed |
| --- | --- |
| 60500000270 | A message from the cold start reached the leader after 2.9 s, and still said that its sender was in doubt. The leader began an audit, for which no witness was left. Nothing in that depends on the count of replicas |
| 60500000149 | A survivor of five found that it had lost time, 1.9 s after the loss, and so before the others had been [marked out](../marking-replicas-out.md). That is the stated limit. The likely cause is a late message from before a clock was set back |

Both seeds need [the patch that marks replicas out](../marking-replicas-out-on-disk.patch), which has their scenario. The first cause does not depend on it.

**What caused it.** A doubt must count even in a message that shows no current pass, because that message issues the pass under which its sender is later assured.

| option | verdict |
| --- | --- |
| ignore the doubt in an overtaken message (argued) | It needs serial numbers, and a machine that runs on from a snapshot uses its numbers again, just when its doubt matters. That argument kept the bug open at first. |
| end the audit once the sender answers without doubt (argued) | The sender may have been lost with its site. |
| drop the whole message (built) | Chosen. Any message may be lost, so a wrong guess costs only time. |

**How it was fixed.** A replica remembers the wall clock of each peer's latest probe without doubt, and drops a doubt from the same run and incarnation that shows an earlier time.
A peer whose clock has gone back, and which is truly in doubt, is heard again after 10 s.

**Which tests show it.** `a_late_message_from_a_cold_start_halts_nothing_once_every_witness_is_away`, in `sequencer/src/tests/cold_starts.rs`, halts without the fix.
