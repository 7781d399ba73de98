# 10501: `--previous` kept members from vouching

**Who found it.** An independent test of the operator's tools.

**How it showed.** Long after an upgrade, a member's machine still had `run --previous` in its unit, as the guide allows. After a cold start at which the store had gone down first, the sequencers waited for the members, and each member waited for a sequencer to show the upgrade.

**The cause.** The service always began with the old build, and learnt of the upgrade only from a sequencer that serves.

**The fix.** The changeover leaves a synced file in the machine's folder, before it starts any node. With that file there, the service starts the new build at once.

The other way was to ask each node's store for its format, and it was not built. A store is synced up to 15 s after it has read the upgrade, and one that is being replaced has no format at all, although its node still has changes of governance to hand back.
If the file cannot be written, the nodes change over all the same, and the log says to take the option away. It costs one sync, once.

**Which tests show it.** Its script, and `a_member_that_has_the_next_build_ahead_changes_over_by_itself_once_that_is_in_force`, which now restarts the machine while every sequencer is down.
