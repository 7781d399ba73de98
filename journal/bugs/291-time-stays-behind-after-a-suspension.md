# Bug 291: time stayed behind after the sequencers' machines were suspended

**How it showed.** A virtual machine that ran a whole ledger was suspended for 22 s. Its wall clock was right when it woke, but the ledger's time stayed 22 s behind, and the scenario *archive-keeps-up* failed for that.
When the same was done on purpose (`checks/breaches/291-time-stays-behind-after-a-suspension.py`), a mandate that had ended 15 s before moved cash. That broke promises N1 and U1.

**What caused it.** A suspended machine's monotonic clock stands still, and the sequencers made up a difference from their wall clocks at one per cent, as in [bug 104](104-time-stayed-behind-after-an-outage.md).

**How it was fixed.** A leader whose wall clock has stepped ahead stamps nothing until a majority has answered it again (`replica/lost_time.rs`). If every replica's clock is then more than a second ahead of the log, time jumps to the earliest.
Wall clocks that have all been stepped by mistake look just the same. So if the gap is over five minutes, or a replica is away, the leader first lets the log stand still until the members have said the time.
Time jumps if the clocks of most are nearer to the new time than to the old, and within two hours of it. If not, it goes on as before.

**Which tests show it.** `nothing_is_stamped_at_the_old_time_after_the_machines_have_been_suspended`, in `sequencer/src/tests/ordering.rs`, fails without the fix, and the script now holds.
`clocks_that_step_move_no_time_while_one_replicas_or_for_a_long_step_the_members_do_not` holds the other side.

**What it cost.** If all sequencers' clocks are stepped ahead by mistake, by up to five minutes, time now follows, and what is in flight expires. A longer step holds the log up for a few seconds, and a step of most clocks for 1.2 s.

**What is left.** If the members must be asked, and half of them lie or have clocks that are behind, a suspension cannot be told from a wrong step. The log then goes on, as it must after a wrong step, and expiries are late.
A machine whose wall clock is still behind when it wakes has a wrong clock, and time is made up once that has been set. As after an outage, one such clock among the sequencers is enough to hold the time back.

**When it was attacked.** A second reader tried members that wake late or with wrong clocks, a replica that is away, a change of leader on waking, and a hostile minority of members.
Two cases left the time behind, which are bugs [161](161-a-denied-suspension-was-never-made-up.md) and [162](162-a-member-that-woke-late-traded-at-the-old-time.md).
A third halted the log, which is [bug 164](164-time-that-was-made-up-outdated-the-stores-note.md).

The simulator's members did not say the time at all, and now do. Its witness had let time jump only to where every replica's clock has got, which the members' word for an absent replica overrules, as in seed 3082.
It now also accepts a jump that most replicas' clocks have reached, if that leaves the log nearer to the true time than it was. Its bounds on how far ahead or behind the log may be are unchanged.
Another reader has accepted that change to the witness.
