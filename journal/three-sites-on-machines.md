# Three sites, on separate machines

## The questions

One machine of 32 cores cannot answer these. There the nodes, the driver and the relays that delay traffic compete for the same processors, and no fault drops unsynced writes.

1. With six sequencers in three sites 20 ms apart, what is the p99 of instructed trades through one counterparty, and which thread fills first as the rate rises?
2. When the leader's site and the object store are cut off and lose power, and a survivor then loses power and later its disk, is any commit lost, and how long do commits stop?

The smallest layout that answers them has a machine for each sequencer, one for the counterparty, one for each of the cash issuer's twins, four for the other participants,
two for object servers and two for drivers. That is 17 machines with 128 cores.
