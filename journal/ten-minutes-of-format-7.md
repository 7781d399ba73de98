# Ten minutes of format 7

## The questions

No build of format 7 has run for ten minutes on separate machines, so [format 5's 4,000 a second](three-sites-on-machines.md#the-last-runs) is still the most that has held.
One machine cannot say more, since the load needs more than its cores and its sites share a disk.

1. Which rate of the counterparty's load holds for ten minutes over three sites 20 ms apart, with a p99 of 250 ms and 99.9% within 1 s?
2. What does the loss of the leader's site cost at that rate?
3. When a second is slow, did a machine stand still, or did the ledger? Do smaller machines stand still less?

The smallest layout that answers them keeps apart each sequencer, and each twin of the counterparty and of the cash issuer, as in [the last runs](ten-minutes-and-a-lost-site.md).

A second set of machines is for the build that is to be released. It also asks which rate is the first to fail, and whether a larger first receive window ends the stall in a run's first seconds.
