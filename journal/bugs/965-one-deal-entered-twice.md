# 965: one deal, entered by both banks, settled twice

**How it showed.** Each bank entered the deal under the agreed id, with itself as the default coordinator, and then matched what awaited it.

**What caused it.** An id belongs to its coordinator, so those were two trades, and the ledger was right to settle both. Nothing told the users.
The form proposes a random id, so the likelier case has two ids. One entry under mandates beside one by instructions does the same.

| option | verdict |
| --- | --- |
| The node refuses an id that the party has under another coordinator | Programs number their trades from 1, so it would break them, and a stranger could use up a party's ids |
| A default coordinator that both sides work out alike | It helps only if the ids agree too |
| The review looks for other entries | Chosen. Two equal deals can be meant, so a person must decide |

**How it was fixed.** The review lists every entry that has settled or still may, and that has the same id or moves the same amounts. Memos are ignored, since two people seldom type the same.
Legs are compared as multisets, and one entry may be part of the other, since a party may have been told of only some. The user must waive that very list, and the search is repeated at the press.
Two banks that enter within the half second before either is told get no warning then. Each gets it when matching, which is the step that settles.

**What is left.** Amounts are compared with at most 5,000 open instructions and 1,000 outcomes, which for a busy party is a few seconds' worth. The id has no such bound.
Two users who send under mandates at the same moment see nothing of each other. The command line has no default coordinator and gives no such warning.

**Which tests show it.** The first two of `tests/console/entering.rs`.
