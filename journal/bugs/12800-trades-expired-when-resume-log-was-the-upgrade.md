# 12800: trades expired while an issuer had yet to reopen, if `resume-log` was the upgrade

**Who found it.** An independent, model-run test of the fixes to events and reopenings.

**How it showed.** The new build resumed a log of format 7. A funded trade whose bond's issuer was slow to reopen never showed `KIND_FROZEN`, and expired after 100 attempts, as in [12000](12000-trades-expired-while-an-issuer-had-yet-to-reopen.md).

**The cause.** Owners waited for an issuer's word only after a resumption that was strictly later than the start of format 8. Here the two are one offset.

**The fix.** That offset counts too, since every reopening after it is made and told under format 8.

**What it cost.** Nothing beyond what 12000 did.

**Which tests show it.** Only the script 12800. There is no Rust test, since the simulator's stage has no step that resumes a log and changes its format at once.
