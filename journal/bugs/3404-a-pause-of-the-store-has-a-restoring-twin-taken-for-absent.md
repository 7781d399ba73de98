# 3404: a pause of the store had a restoring twin taken for absent

**Who found it.** An independent, model-run test of the fixes to offers and recovery.

**How it showed.** After `resume-log` the object store was paused for 22 s while one twin restored. The other withdrew all of the member's consent.

**The cause.** The 20 s of patience ran on although no hold could be renewed or read.

**The fix.** A replica also needs 20 successful looks at the holds, a second or more apart, since its twin's last sign of work.

**Which test shows it.** `time_in_which_a_replica_could_not_look_for_its_twin_does_not_count`, in `simulator/tests/hostile/withdrawals.rs`. It was not run without the fix; the finder saw the script in `checks/breaches` fail.

**What it cost.** A member whose twin is dead waits for as long as its object store is away.
