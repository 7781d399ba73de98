# 2450. A release that was given up lifted a later hold

**Found** by an independent, model-run test of the clients.

**How it showed.** A release with `if_revision` stalled between a replica and the sequencers, and its call failed. A hold at the twin was confirmed. The release was then logged, and the payment settled.

**The cause.** A hold on what was held already was answered after a read barrier, and left the revision as it was.

**The fix.** Under [the rule for changes](2010-a-retried-release-lifted-a-later-hold.md), every change takes a revision, so the release names an old one.

A release that names no revision has to tell a hold that its lagging replica had merely not read from one that came after the call. Keeping the revision of its first look would fail honest calls at a lagging twin, and
taking that after a barrier would keep the bug (both argued). So the core stores the offset of the last change, and the call bounds its own start from below: an offset that it has read, less its age
(`commands/change_call.rs`). Before it gives way, it times up to 32 barriers to tighten that bound.

**Which tests show it.** `a_hold_on_what_is_held_ends_a_release_that_was_given_up` and the two tests of a bare release, in `simulator/tests/late_changes.rs`.

**What it cost.** A repeat with neither an id nor a revision now raises the revision. A bare release that follows a hold more closely than its replica's delay gets `ID_CONFLICT`. Bare releases are guarded only from format 6.

**Known issues that it leaves:** [4483](4483-a-bare-release-that-is-delayed-lifts-a-later-hold.md).
