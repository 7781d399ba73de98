# 2608: a member that was down made payments to others expire

**Who found it.** An independent, model-run test of `85bf3a9d`.

**How it showed.** With 40,000 payments due whose coordinator was down, a funded payment to a healthy member got no attempt in 40 s.

**The cause.** Each turn sent a release to the silent member, and kept its place in the window until it ran out of patience.

**The fix.** A turn whose coordinator is silent gives up its funds and its place at once, and the case waits in a queue for that member's return. If another member that the trade needs is silent, the release still goes out, and the turn leaves the window once that is in the log.

**Which test shows it.** `the_turns_of_trades_that_need_a_silent_member_hold_up_no_other`. Without the fix it fails at its first case.

**What it cost.** One point read for each turn. Releases to a coordinator that comes back are made only then, and until then the stream of changes may still name the date or the funds as the obstacle.
