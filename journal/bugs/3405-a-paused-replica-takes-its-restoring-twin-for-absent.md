# 3405: a paused replica took its restoring twin for absent

**Who found it.** An independent, model-run test of the fixes to offers and recovery.

**How it showed.** After `resume-log` the waiting replica was paused for 22 s. On waking it withdrew all of the member's consent.

**The cause.** Its patience went by the log's time, and it read 20 s of log before it next looked at the holds.

**The fix.** That of 3404: a paused replica makes no looks.

**Which test shows it.** `time_in_which_a_replica_could_not_look_for_its_twin_does_not_count`, in `simulator/tests/hostile/withdrawals.rs`. It was not run without the fix; the finder saw the script in `checks/breaches` fail.

**What it cost.** The wait for a dead twin is longer by the time that 20 listings take.
