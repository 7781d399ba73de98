# 13400: the gateway's release lifts a later hold that shared a revision

**Who found it.** An independent test of the fixes.

**How it showed.** Two or more holds and then a release of one sale were in the inbox. 10 to 50 ms later the desk held the sale through the API, which succeeded. The earlier release lifted that hold, and the sale settled.
It struck 0 of 220 sales with one hold ahead, 4 of 380 with two, 13 of 440 with three and 11 of 220 with six.

**The cause.** A hold that has lost its turn twice may succeed with no revision (`may_share_revision`), since any later revision ends the same releases. The gateway's own revisions do not: it [moves `as_of` past them](../what-a-release-has-seen.md), and the desk's hold has left no gap between their spans.

**It is open.** Two remedies were argued, and neither has been tried.

- The hold's `MetChange` could move the offer's last change. But a release that the node has judged already would still pass, so the hold must also look again once that is in the log. That changes a rule of the core.
- Holds could share no revision. A crowd of holds of one offer would then take a turn each.

**Which test shows it.** The script 13400, which is expected to fail.
