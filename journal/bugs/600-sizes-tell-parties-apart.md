# 600: a message's length told apart parties and instruments

**How it showed.** The outside check saw that the same trade had another size in each of two instruments of one issuer. The sequencer learns each name's length as it is added to the directory.
So it could tell which of a node's parties, or which of an issuer's instruments, a trade or a notice was about. So could the object store. SECURITY.md did not list that.

**What caused it.** Views, parcels and notices spell their names out, and were encrypted at their own length.

**How it was fixed.** Before it is encrypted, each is padded as if every party and instrument in it had the longest name in the directory, and every id and label the longest that is allowed (`ledger/src/names.rs`). The names count themselves as they are serialised, so no kind of message can miss one.
Readers have always ignored what follows a message. To pad parties and instruments to the longest that is allowed too was the rival. It would add some 120 bytes to each copy of each leg.

**Which tests show it.** `no_length_tells_apart_two_parties_of_one_node_or_two_instruments_of_one_issuer` in `simulator/tests/lengths.rs` compares every part of every message, for mandates, both kinds of trade, allegements, a cancellation and statements.
It failed without the padding, and so did `checks/breaches/600-sizes-tell-parties-apart.py`, which runs real processes.

**What it cost.** Each name in a message takes as much as the longest of its kind, so one very long name makes every trade larger. An id or a label takes 64 bytes in each copy.

**A second reader** worked out the largest messages, and ran none. Padding makes a message no longer than the longest names could already make it. A leg takes under 300 bytes beside its memo, of the 512 that a parcel allows,
a trade's views take under 1 MB, and 10,000 changes of mandates with their copies about 3 MB, of the 4 MiB that a submission allows. The changes to existing tests are set-up only.
