# 2001: what was taken back is lost with every copy

**This bug is open.** An independent, model-run reading of the limits listed it.

**How it shows.** The object store is away. A revocation, cancellation or hold is confirmed, and then most sequencers' disks are lost, and the node's too. Or a change of governance is made, and whoever resumes the log lacks its copy, or its proposal has lapsed.

**The argument.** The journal had none. The limits say that no copy is left.

**A second reading,** by a model that had not written that. It is true that nothing can bring back what no disk has. **It does not follow that no fix exists.**

| remedy | what it would cost |
| --- | --- |
| Confirm nothing of the kind until the store has its copy, while still applying it | No such call succeeds while the store is away |
| A node that restores across a resumption withdraws all consent, as it does when a twin has lost its copies | Its parties grant and instruct everything again, even if they had taken nothing back |
| For governance, only the first serves. The command already warns that the archive has not taken the change | |

Neither was built or tried.

**Which test shows it.** `a_change_that_was_made_while_the_store_was_away_outlasts_the_disks_that_had_it` is expected to fail. It has the case of governance only.
