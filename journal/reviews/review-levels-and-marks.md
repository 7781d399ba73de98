# A second reading of the levels' controller and of late marks

This reading covers `75306ac8`, `2cf7af86`, `28ca5c89`, `4f3cd556` and `77578dd3`. It was done by reading the code, and the metrics of two runs on separate machines. **It found no loss and no wrong answer.**

| suspicion | finding |
| --- | --- |
| A mark can now name a member twice, so a log of format 4 might replay otherwise. | The participant's rule is unchanged, and so are its constants. Only the link calls the `lasting` that changed. |
| A member can excuse its queue for ever by stalling again and again. | An excuse ends 5 s after the queue was last empty. |
| One member can pause all work that can wait, now that the ledger's delay does that. | That delay is still a median, with the time of commits. |
| Members' own figures overflow the controller. | Each delay is cut to a second before it is multiplied. |
| The longer of two twins' waits counts. | It is the longer of the member's last two reports, which may both be one twin's. Twins read the same stream and report about as often, so we left it. |

Two weaknesses cost goodput. The first is open, and `77578dd3` has mended the second for levels of a half or more.

- **A new leader sheds nothing for 2 s.** At 16,000 trades a second through a counterparty, the lead moved and the level fell to nothing. Paces still act in that time.
- **A member's level holds calls for up to 1.5 s, where the ledger's refuses them.** Held calls take a client's places. A counterparty's admitted calls then wait behind them, while the other sides are sequenced.

## Changed tests

| test | verdict |
| --- | --- |
| `one_senders_flood_sheds_nobodys_trades_but_the_same_lines_from_many_do` ran for twice as long. | That was stricter for the flood, and easier for the many. The many must now get their level in the old time again, and do. |
| The market of `sequencer/src/tests/levels.rs` gained a settle-by time. | The earlier tests do not use it, and keep their bounds. |
