# 10400: the TxId of a move between own accounts was taken again

**Who found it.** Two independent, model-run tests: of the connectors, and of outside specifications.

**How it showed.** After an `OWNI` had settled, a delivery under its `TxId` settled too. Its cancellation got "no such instruction", and a move that the ledger gave up got no `VOID` of its own.

**The cause.** A move is a trade, and left neither an offer nor a note.

**The fix.** The node keeps a trade's id for ever, and a move's follows from its `TxId`. So an instruction under a `TxId` that has no offer's note first asks the node for that trade, and so does a request that finds no offer.
A move also gets a note, from its answer and from the stream, which brings the `VOID` and keeps the ids by which it named its party. It is answered only once the stream has been reported that far.

Notes alone would have been free, but no state of format 7 has any for its moves, and a new state has none for pruned history. A move needs a sub-account, so a party that has never opened one is spared the question.

**Which tests show it.** `the_txid_of_a_move_stays_taken_also_without_the_state` and `a_move_that_the_ledger_gives_up_is_declared_void_and_frees_its_txid`.

**What it cost.** For a party with sub-accounts, one more call for each new instruction, which counts against its token's quota. On four busy cores, a development build booked 20,000 instructions in 8.9, 9.6 and 9.5 s for a party without
sub-accounts, and in 13.3, 11.3 and 10.5 s for one with. The gateway's processor time was 7.4 to 8.2 s against 9.7 to 10.5. No release build was compared with `1ef33cd4`.
