# Where the time goes in format 8

## The questions

One machine of 32 cores cannot carry 20,000 trades a second through a counterparty, and its nodes share one disk, which format 8's [sync before each answer](syncing-before-telling.md) makes worse than any real deployment.

1. At full size, over three sites, which phase has the time above the limit, and what is full first as the counterparty's rate rises to the target?
2. What does that sync cost where members do not share the sequencers' disk?
3. After the changes that this steers: which rate holds for ten minutes with 50 million contracts?

The smallest layout that answers them keeps apart each sequencer, and each twin of the counterparty and of the cash issuer.
