# 12855: the mediators waited for an upgrade that could not be repeated

**Who found it.** An independent test of the fix of [2001](2001-what-was-taken-back-is-lost-with-every-copy.md). No release had it.

**How it showed.** The change that the log had lost was `govern upgrade`, and the resumption itself put that format in force. The mediators waited for it to be repeated, the command had nothing to send, and every trade timed out.

**The cause.** `misses_a_change` asked only whether a lost change exists, and not whether the registry lacks anything for it.

**The fix.** A mediator passes over a lost change that would leave the registry as it is (`Roster::is_unchanged_by`), and looks at the one that followed it. So a rotation behind a lost upgrade still holds trades. Undoing the hold would let retired keys trade again, which is worse.

**What is left.** Lost changes that cancel each other, such as a suspension and its end, still hold trades, since a mediator cannot read the directory. Any change ends that, and the mediator's health now says so.

**What it costs.** A mediator reads those copies from its disk once for each change and resumption. No format changes.

**Which tests show it.** Its script, and for the rule alone `an_upgrade_that_is_in_force_leaves_nothing_to_repeat_and_other_changes_do`.
