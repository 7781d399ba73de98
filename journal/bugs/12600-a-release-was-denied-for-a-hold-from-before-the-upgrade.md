# 12600: a release was denied for a hold from before the upgrade

**Who found it.** An independent, model-run test of the gateway's fixes.

**How it showed.** A sale was held under format 7. After the upgrade its release waited in the inbox while the buyer matched. It was denied, although nobody had amended anything.

**The cause.** The fix of 12109 dates a revision by the first change of the stream that shows it. A note of format 7 has no revision, so the match dated the old hold.

**The fix.** A revision that the stream shows without the one before is noted as undated. If it is the offer's last, and the only one in doubt, the gateway sends the amendment with the message's offset as `as_of`. The node knows when the offer was last changed, and judges.

The report proposed to read the offer as of the state's offset, but no call reads an offer's history. Taking an undated revision for old was simpler, and would have lifted a desk's hold that is the first change after the upgrade.

**Which tests show it.** `the_node_judges_a_revision_whose_making_the_stream_has_not_shown`, and the script.

**What it cost.** The Rust library has `amend_offer_as_of`. If the sender's own amendment comes between the undated revision and the release, the node cannot date the former any more. That release is still denied, and the bank sends another (read from the code, not run).

**The second fix.** Since [a change of design](../what-a-release-has-seen.md) the gateway dates no revision, and the node judges every release. That ends the case which was left, and the unit test went with the code. The script still shows the first.
