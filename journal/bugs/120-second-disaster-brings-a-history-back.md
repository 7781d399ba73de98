# Bug 120: a second disaster brought back a history that was given up

**How it showed.** A trade was given up with `resume-log`. All disks were then lost again, one from before the first disaster turned up, and the log went on from it, with the trade
(`checks/breaches/120-*.py`). Tests of the cores showed two more faults. Such a disk was not refused after a second resumption, and a log that went on from the archive ran up to 10 s ahead of the clocks,
so that a second resumption could have used its offsets again.

**What caused it.** Only the disks knew of a resumption, until a segment filled. A returning disk was compared with the latest resumption alone. And the log jumped over the window of its tags.

**How it was fixed.** The entry that resumes the log closes its segment, and `resume-log` succeeds only once that is archived. A store that was away was not waited for, until [bug 166](166-a-history-comes-back-while-the-store-is-away.md). An archive that knows of a later resumption is preferred to any disk.
The log keeps all its resumptions, and a replica is held against the first that it has missed. From the archive, the log waits for the window of tags to pass.

**Which tests show it.** `a_second_disaster_does_not_bring_back_what_the_first_gave_up`, `a_lost_disk_that_turns_up_after_a_second_resumption_is_refused_too` and
`a_log_that_goes_on_from_the_archive_does_not_run_ahead_of_the_clocks`, in the sequencer's crate. All failed before the fix, and the script now holds.

**What it cost.** A resumption from the archive may wait up to 10 s. The list of epochs has another format. If the object store is lost together with every later disk, nothing is left that knows of the resumption.

**A case that the fix missed.** Only a leader waited for the archive. If the lead moved just after the resumption, the chosen replica reported success at once, and a second disaster brought the lost history back.
A follower now looks at the archive itself. `a_resumption_is_archived_before_it_succeeds_though_the_lead_has_moved` failed before that. A follower cannot tell that the store refuses uploads, so the command
then fails, and says that it waits for the archive, although the log goes on.
