# 10510: the upgrade lowered a quota that was just given

**Who found it.** An independent, model-run test of the operator's tools.

**How it showed.** A member was given the 8 MiB a second that it had, and had 2 MiB after the upgrade.

**The cause.** The registry does not say whether a quota was chosen, so the upgrade goes by its being the earlier default.

**The fix.** Before the upgrade, `set-quota` gives that very quota one byte more of burst, which marks it. The build of format 6 cannot be changed, and its command leaves no trace, so the guide says to give another figure there.

**Which tests show it.** The script 10510, and `the_upgrade_lowers_no_quota_that_was_just_given`.

**What it cost.** One byte of burst.
