# A client that outlasts its node

**The library dials for itself, one socket to a connection, and everything that many calls wait for is fetched once.
Against a frozen node, 5,000 calls fail together after 1 s a replica. With the gRPC library's own reconnection, ten
calls took 10 s.**

All figures here are single runs on a 32-core machine that was busy with other work (load 30 to 60). They show orders of
magnitude, and no more.

## The problem

One of the [three failures](runs-on-one-machine.md#the-three-failures) that we set out to cure is a node that pauses. Its kernel still accepts connections, so nothing fails:
calls just wait. A client may have thousands in flight, and a hot standby is of no use unless they all move to it.

## Who dials

We suspected that tonic's lazy channel dials again for each queued call in turn, built around that (`5233bcf`), and
measured it afterwards, against a socket that listens and never answers, with a timeout of 1 s:

| | calls | until the last has failed |
| --- | --- | --- |
| tonic's lazy channel, one endpoint | 10 | 10.07 s |
| ours, two endpoints | 10 | 2.00 s |
| ours, two endpoints | 5,000 | 2.01 s |

So each channel gets one socket and cannot dial again, and callers share a dial's failure as well as its success. The
registry and the clock are fetched in the same way.

A frozen node is found by HTTP/2 pings: 1 s of patience if there is a standby, and 5 s if not, since giving up early
then gains nothing. On a real cluster, the first trade after its replica was killed settled in 15 ms, and after it was
frozen in 1.5 s. Sending to both replicas after a short delay would cut that, and was not tried.

## What we missed at first

**A replica that is cut off from the log answers pings.** The stream of updates allowed for that from the start: it moves
over when the *offset* stands still. A call that waited for its outcome did not, and would have sat out its 60 s. We saw
it on reading the server's loop. The node now lets go of such a call after 3 s (`e35f9cc`). The test for it pauses the
sequencers; none yet cuts off one replica and leaves its twin.

**The clock was set back by a stalled node.** An expiry is in sequencer time, which the library reckons as the last offset
plus the time since. That costs 0.2 µs a trade, where asking the node costs 300 µs. But each new reading started the count
afresh, so after a halt of over 30 s, new trades would have been born expired. This too came from reading, not from a
failure. A reading that has not moved now keeps its first time (`f4a448a`).

**The node hung up on a busy client.** A test with 3,000 trades at once on one client passed, and we believed that
thousands of concurrent calls worked. Then a measurement with 5,000 concurrent `GetOffset` calls died with
`too_many_data_frames`. `h2` charges each unread frame of under 256 bytes against half of the connection's window, which
by default allows about 2,000 of them. The first test could not have seen it: its sealed requests are larger than that,
and `settle` retries through a broken connection. The node's window now allows one for each call that may be in progress
(`5377bbb`). The new test goes without the library, and failed three times of three before the change.

## Why `settle` sends again, rather than asking

After a lost answer it could ask for the trade by id. But if other terms have taken that id, the answer would be the
other trade's outcome. Only a send is compared with what is in the log. It seals once and resends the same bytes, since
sealing a two-leg trade for five recipients took about 1 ms in a development build.

## A hole that was left open at first

A change of mandates had no id, so the copy that a failing replica had already sent could be sequenced after the retry,
and after a later change. We documented that as lasting ten seconds. An independent check held a request up on its way to
the node, and saw a grant take effect 20 s after its call had failed: the ten seconds ran from when the *node* got it. A
change now carries an id and an expiry, as a trade does, and the grantor's node keeps a receipt for each.

## What the libraries do in the background

While a Python or Java client is in use, a background thread probes both twins about 25 times a second. A Python process keeps at most 128 idle connections. The patience of Java's `exchange` runs from the last call that succeeded.

If a library chose the expiry and meets a refusal, it reads
the node's `now` again, and sends again with a later expiry if the first was too early. The Rust library and the command line give a change of mandates an expiry ten seconds after the call begins.

While most answers take over 15 ms, the Rust library writes at most once in a fifth of that time, and so may hold a call back for up to 12 ms. A busy ledger then wakes its nodes less often.
