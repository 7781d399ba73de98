# Attacking the API

Somebody who had seen none of the code read all that faces a caller, and attacked a local cluster with no token, with one party's, and
with the wrong right. We expected a forgotten check among the new calls. There was none. Nearly all that we found was a way to use a node up.

## Found and fixed

Worst first. Memory is a participant's peak, from 41 MB, in an unoptimised build on a busy machine, under scripts that we did not keep.
The tests are in `crates/harbourline/tests/api/exhaustion.rs` and `crates/objects/tests/tenants.rs`. All are fixed by `77edeca` but the last, by `d236aa3`.

| who | did what | before | after |
| --- | --- | --- | --- |
| anybody | opened connections to the health port, and said nothing | the node ran out of files, its backups failed, and it answered no probe in 120 s | it answers and trades |
| anybody | the same at the object server, 4,100 times | no put got through in 60 s | the test takes 5 s |
| anybody | sent 1,000 unfinished health checks of 4,000 one-byte headers each, 4 MB in all | 341 MB | 66 MB, and is hung up on |
| anybody | asked for `/openapi.json` 8,000 times, in 0.6 MB, and read no answer | 182 MB | 46 MB, and is hung up on |
| one party | sent 40,000 coordinations that never expire, and left | its neighbour could not settle in 120 s | the neighbour settles |
| any token | sent 20 JSON bodies of 1.4 million empty legs | 2,025 MB | 558 MB |
| any token | named an offset after its own expiry | the token was checked only before the wait, so a read, or a cancellation, could be left for any later time | it fails when the token expires |
| a user of the machine | read a data directory that a node had made anew, as after the runbook's advice | it had the usual mask | it is its owner's alone |

The tests of the first, second, fifth and seventh rows were seen to fail first. The third, fourth and sixth were measured before and after by
script, and the last was found by reading. Each has a test too.

## What we chose

**For connections.** The object server had a plain limit, which is what let a stranger keep it: whoever comes first wins. A timeout
fails against a caller who dials again. So a newcomer displaces the oldest connection that has shown no credentials (`shell/src/reception.rs`).
A limit on bytes for each would have cut off a 4 MiB upload under a stale token before its 401, so strangers share one budget, and the dearest goes.
Tokens are now looked at for every request, and not only for the ledger's calls, since a burst of good calls must not count as a stranger's while it waits its turn.

**For places.** A share for each party would be counted on every trade, and would lower what one busy party can have under overload.
So nothing changes until all 32,768 are taken, and only then does each caller get 256 of its own. We built neither alternative.

**A wrong guess.** We parsed large JSON one body at a time, and the peak for four bodies did not move: 462 MB, then 465. Most of it comes from
a single request, 377 MB, and we take that to be protobuf's decoding of the legs before anything counts them. Only twenty at once showed the gain. That single cost remains.

## Tried, and held

- Every call that names a party, with a neighbour's token and with the wrong right. That is now a test which goes by `/openapi.json` (`c1fd31f`).
- Names such as `own/%2e%2e/owner` at the object server, and a guessed secret.
- `harbourline verify` on 90 altered receipts, all refused, and 72 altered key files. None crashed it.
- A memo and a token in the logs at `trace`, and names in every `/metrics` and `/healthz`: none.
- The lost 400 that `curl` once met: 300 of 300 arrive since `db44b1e`.
- The provider's tokens and keys, and query strings, now have fuzz targets (`7a1836f`). Their 1,000 mutations each found nothing. libFuzzer has not run them.
- By reading only: the JWT checks, the console's policy and links, the demo's powers, the Python client's TLS, backups' encryption, and what bundles hold.

## Left as it is

[SECURITY.md](../../SECURITY.md#the-api) lists it. The largest is that a token has no quota: counting the bytes of unfinished requests would be work on
every trade. A rotation leaves `token.key` alone, since changing it signs out every application, and [governance.md](../../docs/operate/governance.md) says so. An instruction
for a pruned trade gets `ID_CONFLICT`, with a message that says to ask for the outcome first, which is the safe answer.

`cargo audit` installed, but could not fetch its database, so the advisories were looked up one by one for 29 crates.

## What is bounded now, and what is not

At each API, health and object server's port, connections without credentials get a quarter of the process's
open files and about 64 MiB. A newcomer takes the place of the oldest, and callers that have shown a token are not disturbed. At an API or health port they are also
[paced](../bugs/417-stolen-tls-keys.md#a-stranger-keeps-the-thread-busy), so that a flood takes about a quarter of the node's thread, and delays only new connections from its own address. When one caller
has taken all 32,768 places for calls, each of 64 others still has 256. Each token that names its parties has a [quota](../../docs/operate/quotas.md#a-tokens-quota) of calls, of bytes
in requests and in the log, of bytes that it reads, of connections, of requests that the node has yet to take, and of answers that it has not read. A token that acts for all parties has only the last three, by default.
A request's lists are bounded while it is decoded.

**What is not.** Keep these ports to those who need them, and put a proxy that limits connections in front of customers whom you do not trust.

- A flood from hundreds of addresses at once can take about half of the API's thread, and delay everybody's new connections by seconds.
- A token's quota counts bytes and calls, and not time. A request is decoded before it is counted, and the answer to a call that changes something counts against no rate. So a caller can keep the API's thread busy. The node then votes from another thread,
  but its first votes may be a quarter of a second late. Each of a caller's 1,024 connections also has buffers of its own, which it can fill to some hundreds of KB. One that acts can do most of [what a hostile member can](../../SECURITY.md#what-a-hostile-member-can-still-do), within its quota.
