# Tokens that name many parties

**A node remembers each token that it has verified. For a token of 600 parties, that takes a call's check from 390 µs to
5 µs.**

## The problem

Every call carries a token that names the parties it may read and act for, and a custodian has hundreds or thousands. We
chose a JWT under HS256, with a key for each participant, so that a bank's own identity service can issue one and a token
for one node means nothing at another. Checking it means decoding and parsing every name.

## Figures

A release build, one run, on a machine that was busy with other work. Each party is named twice, to read and to act.

| parties | token | verified afresh | remembered |
| --- | --- | --- | --- |
| 1 | 221 bytes | 4.3 µs | 0.14 µs |
| 600 | 19 KB | 390 µs | 4.9 µs |
| 5,000 | 171 KB | 4,700 µs | 48 µs |

At 4,000 calls a second, the middle row would be one and a half cores. So a node keeps up to 4 MiB of tokens whose
signature was good, and checks only the expiry again (`31af2d3`). A stranger cannot get into that memory, and so
cannot push others out. The token still travels with every call, which we did not measure; `"all"` in place of a list
avoids it.

HTTP/2 servers commonly allow 16 KiB of headers, which the middle row already exceeds. Nodes allow a token of 256 KiB.

## What we got wrong

The token was first checked in each method, which gRPC calls only once it has read the whole request. Anybody who could
reach the port could have had a node hold 4 MiB for each call that it opened. We noticed while widening the connection's
window, and now check before the body is read (`800dc1c`).

A token cannot be revoked, short of changing the node's key. A stream of updates ends when its token expires.
