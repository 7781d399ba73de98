# 12204: a governor's removal could not be run again

**Who found it.** An independent, model-run test of the operator's tools.

**How it showed.** After a kill, the repeat of `set-governors --remove` got `BAD_CONFIG`, and never named the new governor's folder.

**The cause.** The names were checked against the present council, before anything could find that the registry had the change.

**The fix.** A name passes if any council in the chain of changes has had it. A misspelt one is still refused.

**Which tests show it.** The script 12204, and `a_governors_removal_can_be_run_again_and_a_misspelt_one_is_refused`.

**What it cost.** To remove somebody who left long ago now succeeds and changes nothing.
