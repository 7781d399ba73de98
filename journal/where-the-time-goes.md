# Where the time goes

## The questions

One machine of 32 cores cannot run the target: a trade costs about 2 ms of CPU there, so 20,000 a second would need 40 cores, and loopback hides the cost of a packet.

1. At full size, over three sites, how far is a trade's wait from the least that the protocol allows, and in which phase is the rest?
2. As the counterparty's rate rises to the target, do machines compute, send, write or wait, and which is full first?

The smallest layout that answers them keeps apart each sequencer, and each twin of the counterparty and of the cash issuer.
