# 5110 to 5112: the console said more than the node had

**Who found them.** An independent, model-run test of the console.

| bug | how it showed | cause | fix |
| --- | --- | --- | --- |
| 5110 | A node was killed between a send's announcement and the send. The next review called that entry "In flight" | An announcement with nothing under its id was shown as pending, and an announced offer was never looked up | The page shows what the node has under the id, or "Announced, not received" |
| 5111 | Two banks with mandates for each other confirmed one deal at once. Both committed, and the pages advised cancelling what had settled | Announcements are a party's own, and nothing pairs two submitted trades | If a side holds the party's mandate, the review is held back and leads to an offer. The advice goes by the other entries' states |
| 5112 | One bank offered 110 for 11,000 and the other 111 for 11,100. Each answered the other's allegement, and 221 moved | A matched offer counted as the same deal only if it shared two of three terms | The review lists the party's own open and recent offers with that counterparty. The score is gone: one shared term holds the review back, in any state |

**What was rejected.** Announcing to the counterparty would tell it of a deal that was never sent, and would still miss a program's trade.
A closer score of likeness is what 2950 and 3428 had already tried.

**What stays.** Two banks that both say that the other will not submit, and then both submit, have made two trades. No node can tell those from two deals on the same terms.

**Which tests show it.** The last three of `offer_guards.rs`, in a real browser.
