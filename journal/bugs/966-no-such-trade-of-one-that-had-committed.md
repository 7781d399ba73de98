# 966: "no such trade", of one that had committed

**How it showed.** Find, given only an id, asked for that id of the user's own party, and the other bank had entered the trade.

| option | cost |
| --- | --- |
| The browser asks under every party | Two calls for each party: 1,000 for one search among 500 |
| An index by id | A write for every trade, and a migration of the store, for a question that only people ask |
| The node asks under every party | Chosen, as `ListTradesById`. Four point reads for each party, off the API's thread, and nothing stored |

It is built on the answers of `GetTrade` and `GetInstruction`, so it shows a neighbour on the same node nothing that those would not.

**Its siblings.** An issuer that opened an instruction's address was told "no such trade", although it had the trade. A node that is behind the log said the same, and now says "Not known yet".
"No trades yet" was said of a party whose trades had all been pruned. The list of trades in flight ended at 50 without a word, and an issuer's book was left out while the registry could not be loaded.
`harbourline trade` already says which submitter it asked about, and to give `--submitter`.

**Which tests show it.** The first two of `tests/console/truthfulness.rs`.
