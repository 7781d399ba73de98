# 4320: a release that preceded its offer lifts the offer's hold

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** A release of an offer that did not exist yet was delayed on its way, and its retry failed. The offer was then made on hold, and the delayed try released it.

**The cause.** The clients tie a change of an unknown offer or instruction to revision 0, which is also that of one that is made later. A late cancellation finds a later offer likewise.

**The fix.** At first none, since a client may release an offer that is still on its way, and the node gets the same request then. The call only stopped saying that it had changed nothing (4461).
Under [the rule for changes](../judging-a-change.md) the libraries name an offset, and a change fails if its subject was made after that. A cancellation that finds nothing closes the id.

**Which tests show it.** `a_release_that_was_decided_before_its_subject_was_made_does_not_lift_its_hold`, `a_cancellation_that_comes_before_its_offer_closes_the_reference`, and its script.
