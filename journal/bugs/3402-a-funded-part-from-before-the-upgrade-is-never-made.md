# 3402: a funded part from before the upgrade was never made

**Who found it.** An independent, model-run test of the fixes to offers and recovery.

**How it showed.** As 3011, for offers that had matched under format 5.

**The cause.** The timer that looks after a release was set only when its offer changed. Format 5 had cleared it.

**The fix.** The upgrade reviews each open offer to deliver that may settle in parts, which sets the timer.

**Which test shows it.** `a_release_from_before_the_upgrade_is_made_again_for_what_is_left`, in `simulator/tests/twins.rs`. It was not run without the fix; the finder saw the script in `checks/breaches` fail.

**What it cost.** One more pass over the open offers at the upgrade.
