# Bug 164: time that was made up made the object store's last note look old

**How it showed.** The simulator's seed 2612 showed it, once its members said the time. The log had just [made up lost time](291-time-stays-behind-after-a-suspension.md) when all sequencers lost power, and one participant stayed away.
Every disk was whole, and the object store was there, but ordering halted until an operator came.

**What caused it.** The store vouches for a log if that has run for at most 3 s since the last note. Only what lies between two epochs was left out of that, and the jump lay within one.

**How it was fixed.** A leader that makes up time begins a new epoch with it.

**Which test shows it.** `time_that_was_made_up_does_not_make_the_stores_last_note_too_old_to_vouch`, in `sequencer/src/tests/old_disks.rs`, which failed before the fix.

**What it cost.** Members dial the leader again after such a jump, as they do after an election.

**A second reading** found nothing that rests on one epoch to a term. A leader that keeps its followers but stamps nothing for over 3 s, as when all disks hang, has the same gap until its next note, a second later. A loss of power just then needs the participants or governance to vouch.
If the store was there all along, that was [bug 811](811-a-stalled-log-outdated-the-stores-note.md). If it went away during the stall, the halt is meant, since it may have missed later commits.
`a_note_from_before_a_stall_does_not_vouch_for_the_log_after_it` runs both cases from the same disks. With whole ones the log goes on once the participants are back, and with old ones the same wait is what finds the lost commit.
