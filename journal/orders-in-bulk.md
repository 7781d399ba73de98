# Orders in bulk, and the driver's beat

**The problem.** The driver spent 152 to 158 µs on each of a counterparty's trades, which is three cores at 20,000 a second, on the machine that the nodes need. It is an ordinary client, so a bank's program paid the same.

**Where it went.** A trade is three calls. Each had three timers, two semaphores, two boxed futures, a channel of its own, and a deep copy of its request, inside one task for the trade.
In a profile, the tasks that made the calls had 47% of the samples, sockets and HTTP/2 27%, and following the updates 10%. Few of the first were in any one function. They were misses of the cache on large futures and on strings that another thread freed.

**The roofline** for a trade is to encode three calls of about 200 bytes, and to decode three answers and four updates: some 15 µs, by estimate. Beyond that each write or read of a socket costs 10 to 15 µs, so what counts is how many calls share one.

## What changed

| step | what it saves |
| --- | --- |
| A call is encoded once, and each send puts its number in front of those bytes | the copy, and frees on another thread. Single calls gain too |
| An exchange hands on all the answers that have arrived under one lock, into one inbox for all calls that were sent together | a channel and a wake-up for each call |
| `Client::send_all`: one timer, one reservation and one message to the connection's task for a whole list | the timers and boxes. A call whose first try fails goes on through the code of a single call, from that very miss, so there is one rule for moving between replicas |
| The driver gives each node one list for all that is due, and only a retry gets a task of its own | a task for each trade |
| While over 2,500 instructed trades fall due in a second, the driver sends on a beat of 2 ms | longer lists. The wait still counts from the due time, so this adds 1 ms to the mean. `bench` with no options has no beat |
| `Client::with_connections` spreads trades over connections by their ids. The driver takes one for each 10,000 calls a second, and 8,000 open calls on each | the limit of one thread at each end, and of 32,768 waiting calls |

The library already had a beat of its own, the [linger](../crates/client/src/exchange/linger.rs), of a fifth of an answer's time. It batches writes, but only after each call has paid for its own timers, so the driver's beat is a different saving and can be short.

## Measured

The host was taking half of the processors' time, which about doubles every figure, and made 4,000 a second an overload. So only shares and alternate runs mean anything. Both had 12 participants and 2,000 trades a second, which is below the beat.

| | before | after |
| --- | --- | --- |
| driver, µs a trade, one run each | 408 | 341, and 289 under the profiler |
| share of its samples in making calls and hearing answers | 47%, at 4,000 a second | 18% |
| share in sockets, HTTP/2 and parking | 35% | 48% |

What is left is paid for each wake-up and not for each trade, so it shrinks as the rate grows.

On a quiet machine, at 9,000 a second with 12 participants, the driver went from 193 to 205 µs a trade to 127 to 130. That is three alternate runs of bbe22ff3 and d1f5083f, which differ in the nodes too.
The aim of 70 µs is missed. Fewer threads in the driver's runtime, and a beat of 5 ms, have not been tried.

## Not built

- **Dealing the counterparty's calls out among several drivers.** All of one node's answers are now timed by one clock, which makes the check that no node goes back in time as strict as with one process.
  Several connections already spread the calls over one driver's threads.
- **Spreading calls over both twins.** Each twin reads every envelope anyway, and a pause of either would then hold up half of the calls.
- **Lists of sealed trades.** Sealing costs more than the call.
