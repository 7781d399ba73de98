# 2001: what was taken back is lost with every copy

An independent, model-run reading of the limits listed it.

**How it showed.** The object store is away. A revocation, cancellation or hold is confirmed, and then most sequencers' disks are lost, and the node's too. Or a change of governance is made, and whoever resumes the log lacks its copy, or its proposal has lapsed.

**The argument.** The journal had none. The limits say that no copy is left.

**A second reading,** by a model that had not written that. It is true that nothing can bring back what no disk has. **It does not follow that no fix exists.**

| remedy | what it would cost |
| --- | --- |
| Confirm nothing of the kind until the store has its copy, while still applying it | No such call succeeds while the store is away |
| A node that restores across a resumption withdraws all consent, as it does when a twin has lost its copies | Its parties grant and instruct everything again, even if they had taken nothing back |
| For governance, only the first serves. The command already warns that the archive has not taken the change | |

**The fix** is the first remedy. The change takes effect, but its call gets `UNAVAILABLE` until the object store has a copy or the archive has its offset. That goes for a repeat too, at a twin or after a restart. Other calls succeed as before, such as a grant or a release.
A command of governance does all its work, and fails with `NOT_CONFIRMED` if the archive has not taken the change in 10 s. A repeat asks again, and a governor that has removed itself asks the sequencers' health ports.

The second remedy was rejected by reasoning. A node cannot tell a copy of its disk that was taken during the outage from the real one, so every member would have to withdraw everything after every resumption.

**What it cost.** No such call succeeds while the store is away, so a program that waits for each before it sends the next is held up. The gateway lets other holds pass an unconfirmed one, but not later messages about the same reference. A gateway of format 5 stops at 2,048 of them.
Reads and streams still show what is in force, as they show any commit that the archive lacks. Withholding that would stop a party's feed for the whole outage. No format changed.

**Which tests show it.** `what_is_taken_back_while_the_object_store_is_away_takes_effect_and_is_confirmed_later` and `lost_changes_come_back_once_more_if_every_disk_is_lost_before_they_have_been_archived`, on real processes. They replace an expected failure in the sequencer's tests, which asked for a change back that no disk had.

**Two leads beside it** do not occur. A repetition that meets a `Problem` stays owed, by a reading of `Repetitions::repeat`. An answer also waits for a retraction beyond the 16,384 that are queued, as `it_also_waits_for_those_for_which_the_queue_had_no_room` shows.
