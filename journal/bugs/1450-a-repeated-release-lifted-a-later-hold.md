# 1450: a client's repeat of a release lifted a later hold

**How it showed.** A release takes effect and its answer is lost. Somebody puts the hold on again, and is told that it is in force. The first client then tries again by itself, and lifts it.
The manual promises that a call lifts a hold at most once. A repeated extension could undo an earlier deadline in the same way.

**The cause.** A node keeps that promise for one try, by its read barrier. It cannot tell that a second try belongs to the same call, unless the caller gives `if_revision`.

| option | verdict |
| --- | --- |
| Do not repeat an amendment that is in doubt (argued). | Every failover would reach the caller, who would repeat it. |
| Give each call an id, which the instruction remembers (argued). | It needs a list of ids in each stored instruction. |
| The client reads the revision first, and gives it on every try (built). | Chosen, for Rust, Python, Java and the gateway. It costs one read. A hold is sent as before, since nothing may delay or refuse it. |

After a conflict the client reads again. It goes on if only one revision has passed, or if the amendment is in force, since it takes two revisions to make and undo one. Otherwise the caller gets `ID_CONFLICT`.
We first meant to go on whenever no try was in doubt. That is wrong, since a node may read the release and the hold in one batch, and then answers with a conflict too.

**Which tests show it.** `a_release_whose_answer_is_lost_does_not_lift_a_later_hold`, in Rust against a model, and in Python on a cluster.

The gateway stores the revision with its task before it sends, so a restart is one more try of the same call. `a_release_that_a_killed_gateway_repeats_lifts_no_later_hold` shows that.

**What is left.** A token that may amend but not read is served as before.
