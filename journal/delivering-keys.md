# Delivering keys

**A sealing process runs HPKE once for each recipient and 65,536 envelopes. It halved the client's CPU and took a third
off the median wait. It did not lower the nodes' CPU per trade, as we had expected it to.**

## The problem

The first version ran HPKE for every recipient of every trade: two X25519 operations at the sealer and one at each
recipient, about six times a trade. Curve arithmetic was 22% of the nodes' profile, signatures included, and about half of
the client's.

## Options

| | public-key work per trade | bytes per recipient | state |
| --- | --- | --- | --- |
| HPKE for each envelope (`0c09ec0`) | 3 for each recipient | 48 | none |
| **a channel, whose encapsulation every envelope carries** (`3893261`) | none | 48 | a cache at each end |
| a channel that is announced once in the log, and then named | none | about 24 | every channel, in every backup and at the mediator, which keeps no disk |
| the static key that two members share | none | 16 | none, but a client has no member's key, and its node must not read what it seals |

The first two were built. The third would save some 150 of 3,400 bytes a trade, for state whose loss makes envelopes
unreadable. The fourth is what votes, mandates and parcels already use, because there the writer is a node.

An envelope that carries its encapsulation stands alone. Both ends only cache what they could work out again, so a
restart, a twin or a replay changes no vote. AES-GCM-SIV needs no nonce that a restored disk could repeat.

## Numbers

`bench --rate 2000 --seconds 15` at full size, timed alternately, three runs each, on an otherwise idle 32-core machine:

| | HPKE for each envelope | channels |
| --- | --- | --- |
| p50, ms | 24.3, 24.0, 25.3 | 17.2, 17.8, 16.1 |
| p99, ms | 230, 161, 569 | 36, **980, 1,223** |
| the client's CPU per trade, ms | 1.23, 1.21, 1.19 | 0.69, 0.62, 0.61 |
| the nodes' CPU per trade, ms | 8.34, 8.34, 8.65 | 7.95, 8.49, 8.37 |
| bytes sequenced per trade | 3,399, 3,399, 3,397 | 3,395, 3,405, 3,400 |

**The nodes' CPU did not move.** Our reading is that nodes batch by what is waiting, so faster ones take smaller batches
and spend the saving on more wake-ups. [That was pursued separately](cpu-per-trade.md).

**The two worst p99s were on the side that we kept.** Each of those runs had waits of over a second, and we did not find
out why. One later run at that rate and three at twice the rate, at `6df073a`, had no wait above 0.75 s.

## The price

A look into a sealer's memory now opens up to 65,536 past envelopes for each recipient, where it opened none. The sequencer
can tell which envelopes came from one process, where it already knew the member. A hostile member can still force a key
exchange for each envelope by sending a new encapsulation every time, which is the first version's cost and no more.
