# 2010. A retried release lifted a later hold

**Found** by an independent, model-run test of the known issues.

**How it showed.** A job whose token could act but not read released an instruction, and lost the answer. The bank put the hold on again. The library's retry lifted that too, and the trade settled.

**The cause.** A change had no identity. Bugs 1240 and 1450 had the node and four clients each guess from the count of revisions whether a change had been made and undone, and a token that could not read had no count.

**The fix.** One rule, in `participant/src/commands/revising.rs`.

- Every copy of a change has one `change_id`. The node derives the notice's nonce from it, and the core records the nonce when the change takes its revision. A later copy is answered from that record.
- Every change takes a revision, even if it alters nothing.
- A change other than a hold or a request to cancel names the revision that it follows. Any token that may act can read that, with `before_change`.
- A call that names none gives way to whatever was sequenced after it reached the node.

| option | verdict |
| --- | --- |
| Tie a change to an offset, which a client reckons without a call (argued) | Format 5 does not store when an offer was changed, and an older node ignores the field. New clients would have been less safe than old ones until the upgrade |
| Learn the revision from the conflict of an impossible one (argued) | Each such call needs a read barrier of its own, and a node remembers 256 |
| A new notice that carries the id (argued) | The nonce is in the notice already, so the ids also work under format 5, as far as those 256 reach |
| Refuse a release that names no revision (argued) | It would break programs that follow the manual |

A raw request with neither field that is held up before it reaches a node cannot be told from a new call, and is taken as one.

**Which tests show it.** `a_late_copy_of_a_release_or_a_hold_succeeds_and_changes_nothing` in `simulator/tests/late_changes.rs`, and `a_token_that_may_only_act_ties_its_release_and_learns_nothing_else` in `harbourline/tests/api/controls.rs`. `models/tests/changes_rule.rs` checks the rule with twins, and finds a counter-example without each of four parts.

**What it cost.** A library waits for one read barrier before each amendment that is not a hold, and two such amendments that cross no longer both succeed. From format 6, each amendment leaves a small row for good. Until then an id is remembered only among the node's last 256 barriers. At an older node, a token that may not read can hold but not release.
