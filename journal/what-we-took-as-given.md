# What we took as given

Three parts of the design were settled before the first line, and **no rival to them was built or measured**. This entry was written afterwards, to
say why they were kept and what they have cost.

**A salted Merkle tree, with one leaf for each leg.** It is Canton's idea, made flat: its views nest, since its contracts call each other, and our
legs do not. Each recipient gets its own legs and the hashes of the rest, so all agree on one root without seeing the same things. The salt keeps a
recipient from guessing a hidden leg. The price is that everybody learns the number of legs. The same tree later gave us
[receipts](what-a-receipt-proves.md), for 226 bytes a trade at each recipient.

**A mediator with no disk, whose replicas do not know of each other.** A verdict is a function of the log, so two replicas reach the same one, and
[the log keeps one copy](once-tags-and-resends.md). There is no election, and so losing one costs nothing: on separate machines its longest gap
between commits was about 20 ms. The price is that all of its work is done twice, which is 0.05 ms of a trade's 1.65 at 12,000 a second. And one dishonest
replica is enough to abort anything.

**Mandates, for trades that one party hands in.** A signature from every party on every trade would need a round among them before the trade
could go in, which is what an instruction is. So a mandate is standing, limited and [sequenced ahead](three-ways-in.md). We underrated how many there would be: ten minutes
of the peak need 2.4 million, and reading them is [still a cost](capacity.md). And within its limit a mandate is full trust, for any number of trades.
