# Bug 1250: a submitter's node could send hidden legs again under another id

[Sending the header once](../compact-messages.md#the-header-once) caused it, and a second reading found it. No release had it.

**How it showed.** A client sealed "a pays b 101 EUR" for a submitter whose node may not see that leg. The node wrote another id into the header, and sent the same parts again.
The node of `a` judged the leg afresh, and rejected it for lack of funds a second time.

**What it allowed.** No such request could commit, since the mediator's tree has the first header. But each id locked the hidden funds again, showed the parties one more aborted trade, and could tell by its reason
whether the funds were there. A node that also moves the balance under its mandates could so search for a hidden amount. It could change the expiry as well, and go on for as long as the keys count.

**What caused it.** In format 4 each part held the header. Now it held only the salt, from which the header's key derives, and the submitter's node has that salt.

**How it was fixed.** A client seals each part with the encrypted header as associated data. That costs no byte. A node needs no such binding for what it seals itself, and parcels were bound to their trade already.

**Which test shows it.** `a_submitters_node_cannot_have_hidden_legs_judged_again_under_another_id`, in `simulator/tests/hostile/headers.rs`, failed without the fix.
