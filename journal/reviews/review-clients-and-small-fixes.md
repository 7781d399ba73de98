# A second reading of the clients, and of some small fixes

It covers the Java client, the faster Python client, the JSON writer, and the fixes of bugs 1201, 1240, 1260, 1261, 1270, 1320, 1321 and 1370.

## What broke

Each was first seen on a real cluster, except the second half of 1386, which was found by reading and then shown by its test.

| bug | how it showed | cause and fix |
| --- | --- | --- |
| 1385 | A Python program cancelled an instruction while it listed them. The next page still said `unmatched`. | That page had been asked for before the cancellation. A page's request now names the latest offset that the client has seen, and an early answer to another request is dropped. Contracts are as of one offset, so they keep the gain. |
| 1386 | Java's `exchange` got 300 coordinations and then their 300 instructions. All 600 were refused at their expiry. | The first 256 calls filled the window, and waited for calls behind them. Each lull of 50 ms now lets 128 more go. A larger window would only have moved the limit. |
| 1386 | An exchange that was making progress failed its remaining calls. | The whole list shared one patience. That now begins afresh with each success. |
| 1387 | After a rotation of keys, both clients sent a stale sealed trade again until their patience ended. Python then said `UNAVAILABLE`. | `STALE_REGISTRY` is retryable only for whoever seals. For a sealed trade it is now passed on at once. |
| 1388 | The row `registrar,LU0001,1,500.125` under `owner,instrument,amount,note` passed the check as an amount of one. | The fix of 1261 asked whether the joined cells are a valid amount, and these have too many decimals. Digits that are grouped in thousands now count regardless. |
| 1389 | 300 idle Python clients held 300 sockets, where the last release held none. A custodian with a client for each party would reach its limit of open files. | Each client had its own limit. Now the process has one, and its oldest idle connection makes way. |

The tests are the last three of `RetriesTest.java`, the last two of `test_connections.py`, and `test_a_trade_that_must_be_sealed_afresh_is_not_sent_again`. All six failed before the fixes. `importing.rs` has the row of 1388.

## What held

- A valid sealed trade committed from each client, and a repeat moved nothing more.
- A Java stream whose replica was cut off from the sequencers moved to the twin within 5.5 s, and lost and repeated nothing.
- Java read 24 spellings of a profile, and misread none. It refused an empty file, and three that are not TOML.
- Python got the same instruction from columns as from rows, with an amount of 2^63 - 1. The writer's own test compares every message with the library's output, byte for byte, escapes included.
- The build of `72e20d23` verified a new receipt with newly exported keys.
- Another party's instructions under all of an issuer's first import ids did not block the import, and a repeat issued nothing.
- The fixes for holds, the hundredth attempt, patient calls and an issuer's view of usage were only read. That found no fault.

## Changed tests

- `attempts.rs` keeps its old expectations under format 4, and adds those of format 5.
- The simulator's back offices now accept an expiry after 100 attempts, which is the new rule.
- The market in `levels.rs` holds its calls as patient ones, which is what it did before.
- The changes to the tests of `json.rs`, to `test_client.py` and to the requests of exchanges are mechanical.
- `importing.rs` now accepts an edited file whose position was imported and then traded. It still requires the refusal of another amount.

All are as strict as before.

## Left alone

- An unquoted `12,34,567`, or a decimal comma with too many decimals, is still read as an amount and an unused cell. To refuse `2500,7` for an instrument without decimals would refuse most sound files that have a second number.
- A client that repeats a release after a lost answer can lift a later hold, unless it gives `if_revision`, as the manual advises.
