# An independent test of the fixes of CSV files, the gateway and the feed

**Second reading.** No existing test of these parts was removed or weakened. `tests/iso20022/https.rs` moves its set-up into a helper and keeps every assertion.
`a_letter_in_another_encoding_is_never_replaced` now checks the line too. The other changes add tests, adjust those new ones, or change imports and a comment.

**What broke.** Eight scripts, 12600 to 12607. Five concern the guard of 12109. It denies sound releases after a kill, a resumption or the upgrade. It lets a release lift a later hold
over HTTPS, or after a kill during a claim. Two concern moves that now wait without end, and one concerns envelopes. Format 7 has only 12605.

**What held.**

- Runs of 1,200 random holds, releases, priorities and cancellations without a kill, and with nine kills but no cancellations: each was answered, and the last word stood.
- A release that followed a desk's hold was not denied, whether the gateway, the node or the sequencers were down for 8 s. A stall of the line did not let a release lift a later hold.
- 180 moves between own accounts, under kills of the gateway and the node, a halt, and an absent issuer: the balances agreed with the answers. A move's `TxId` stayed taken after the upgrade, pruning and a lost state.
- A gateway of format 7, killed amid 9,000 requests, was finished by the new one, with no unmarked repeat.
- Feeds of one party and of all, from format 7 through the upgrade and a resumption, equalled a fresh feed in eight tables.
- Envelopes in the shapes of head.002, head.003, nvlp.001 and `DataPDU`, and inherited `xsi`.
- Sixteen CSV files for `offers book`. The only new refusal was the documented one, of a row wider than its header.

**Leads.** A feed's role without `UPDATE` on `trades` worked under format 7, and now retries for ever unless the owner runs first, as the manual advises. A comment with `</Document>` in one message now refuses its whole file.

**Not tried.** `import --consent`, calendars, two issuers' event ids, the bounds on memory, dumps of format 6, and validation against ISO's schemas.
